#pragma once

// Every WAN message. protocol/envelope.hpp authenticates and encodes them.

#include <array>
#include <map>
#include <variant>

#include "base/bytes.hpp"
#include "base/points.hpp"
#include "scheme/protocol/breaker_opening.hpp"
#include "scheme/protocol/element_status.hpp"
#include "scheme/protocol/format_level.hpp"
#include "scheme/protocol/output_switch.hpp"
#include "scheme/protocol/roster_messages.hpp"
#include "scheme/protocol/timing.hpp"
#include "scheme/table/default_state.hpp"

namespace ras {

inline constexpr std::size_t max_datagram_size = 1200;

using Digest = std::array<std::uint8_t, 16>;
using Signature = std::array<std::uint8_t, 64>;

/// Names one committed table. Tables are ordered by version, whatever their times. For a local
/// default the version is 0, and the snapshot time is the time at which it was computed.
struct TableId {
  TimePoint snapshot_time{};
  Version version = default_version;
  /// The first 8 bytes of the table's digest.
  std::uint64_t digest_prefix = 0;

  bool operator==(const TableId&) const = default;
  std::strong_ordering operator<=>(const TableId& other) const {
    return std::tie(version, snapshot_time, digest_prefix) <=>
           std::tie(other.version, other.snapshot_time, other.digest_prefix);
  }
  RAS_FIELDS(snapshot_time, version, digest_prefix)
};

/// Where an event's loss starts in the stack of one local default.
struct DefaultStart {
  /// From compute_layout_id.
  std::uint32_t layout = 0;
  /// The summed loss, until default_start_lag before the event.
  std::int32_t start_kw = 0;
  /// The detector measured a negative power while its last table had the element supplying.
  bool is_inverted = false;
  /// Present if the detector's side of a split has a roster.
  std::optional<RosterStart> roster_start;

  static constexpr std::size_t min_field_count = 2;

  auto operator<=>(const DefaultStart&) const = default;
  RAS_FIELDS(layout, start_kw, is_inverted, roster_start)
};

/// Who has made an EventRecord; see protocol/signed_reports.hpp.
struct ReportOrigin {
  std::uint16_t detector = 0;
  std::uint8_t key_epoch = 0;
  /// Absent in the detector's own memory: its Authenticator signs the record.
  std::optional<Signature> signature;

  RAS_FIELDS(detector, key_epoch, signature)
};

/// One detector's report of a loss. No node alters it; protocol/episode.hpp chooses among the
/// reports of one loss.
struct EventRecord {
  static constexpr std::size_t min_field_count = 11;

  EventId id;
  TimePoint detected_at{};
  /// The detector's active table; version 0 and no other field if it had none within its life.
  TableId table;
  /// No substation acts on the event before detected_at + hold.
  Duration hold{};
  /// Signed: what the element carried just before the change. Without remaining_kw it can also be
  /// what a partial loss removed. Absent if the site has no analogue value.
  std::optional<std::int32_t> power_kw;
  /// The most by which detected_at can be ahead of the controllers' time; may be negative.
  Duration max_clock_lead{};
  /// The table does not arm the contingency. The event then decides no version and delays no
  /// restoration.
  bool is_disarmed = false;
  /// Set only in stored records of wire format 2: the event joins the previous event's episode if
  /// that one was detected at or after this time.
  TimePoint stored_episode_start{};
  /// Likewise: the earlier losses that counted with the event in the local default's entry.
  std::vector<ContingencyId> stored_standing_contingencies;
  /// In a notice: 0 if the controllers had not confirmed the detector's time, otherwise absent. In
  /// a confirmation or the history: what has been added to detected_at. See
  /// protocol/event_time.hpp.
  std::optional<Duration> clock_correction;
  /// From format level 1: what a supply that is still connected delivers after the change. Absent
  /// if the element has opened. See protocol/balance_step.hpp.
  std::optional<std::int32_t> remaining_kw;
  /// power_kw by a meter that is not the sender's. A loss counts beyond the power that the table
  /// assumed only up to the smaller of the two.
  std::optional<std::int32_t> witness_kw;
  std::optional<DefaultStart> default_start;
  /// The load of the manual sheds that were ordered since the snapshot of the event's table.
  std::uint32_t manual_shed_kw = 0;
  /// The element is a unit that the scheme has tripped for this earlier event, which has counted
  /// the loss. The record then adds nothing to any entry.
  std::optional<EventId> commanded_by;
  /// From format level 1, in a report with a hold: a bit for each version that can win, as
  /// get_candidate_bit of protocol/lease.hpp has it. 0 if they are not known.
  std::uint16_t candidate_mask = 0;
  /// From format level 2, in a held report that was sent too late to arrive within
  /// timing::arrival_bound: the time from its detection until then. Its table, its hold and its
  /// rank are those of an event that was detected at the sending.
  Duration send_delay{};
  /// From format level 2: what the main island has lost, if the table cannot know that; see
  /// protocol/radial_supply.hpp. For a supply it is what its radial line's event has not counted,
  /// and for such a line its flow, or 0 with a parallel path. With 0 the record adds to no entry.
  std::optional<std::int32_t> lost_supply_kw;
  /// Not stored or compared, and sent only beside the records of a notice or a LossHistory. Absent
  /// in a record that was sent under KeyScheme::shared.
  std::optional<ReportOrigin> origin;

  RAS_FIELDS(id, detected_at, table, stored_episode_start, hold, removed_field,
             stored_standing_contingencies, power_kw, max_clock_lead, is_disarmed, clock_correction,
             remaining_kw, witness_kw, default_start, manual_shed_kw, commanded_by, candidate_mask,
             send_delay, lost_supply_kw)
  bool operator==(const EventRecord& other) const { return tie_fields() == other.tie_fields(); }
};

/// The feeders that the event adds to the entry, as the sender computes them, from first_feeder on,
/// one bit each, lowest bit first. bits is one Zstandard frame, or empty in a notice without a
/// bitmap.
struct TargetBitmap {
  Version version = default_version;
  FeederId first_feeder = 0;
  Bytes bits;
  /// It has feeders that one zone's section does not give: see protocol/handover.hpp.
  bool has_top_up = false;
  /// If an event in flight can withhold this relief: the number of open events, with this one, from
  /// which the sender has computed it. Otherwise 0.
  std::uint16_t doubtful_event_count = 0;

  bool operator==(const TargetBitmap&) const = default;
  RAS_FIELDS(version, first_feeder, bits, has_top_up, doubtful_event_count)
};

/// Detector to everyone; also controller to an unconfirmed substation, as a second path.
struct EventNotice {
  /// Those that exceed a datagram follow in further notices of the same event.
  static constexpr std::size_t max_episode_size = 16;

  EventRecord event;
  /// The earlier events that decide this one's version and entry, as the sender knows them: the
  /// earliest, then the latest that fit.
  std::vector<EventRecord> episode;
  TargetBitmap targets;
  /// The element's power before a possible fault, if it differs from event.power_kw. A degraded
  /// substation sizes a line's relief by it.
  std::optional<std::int32_t> pre_fault_kw;
  /// Not sent: how long the notice has waited at its recipient. See protocol/queue_time.hpp.
  Duration queue_time{};
  /// From format level 2, in place of episode: see protocol/episode_digests.hpp.
  std::vector<std::uint32_t> episode_digests;

  RAS_FIELDS(event, episode, targets, pre_fault_kw, episode_digests)
};

/// Substation or detector to the controllers: the samples of one station LAN message.
struct Telemetry {
  std::vector<PointSample> samples;

  RAS_FIELDS(samples)
};

/// blocked, from format level 2: the substation was monitor-only, and gave no command.
enum class TripOutcome : std::uint8_t { tripped, breaker_failed, blocked };
inline constexpr std::array<std::string_view, 3> trip_outcome_names = {"tripped", "breaker_failed",
                                                                       "blocked"};

/// A breaker's position just before a command, as its substation knew it.
enum class EarlierPosition : std::uint8_t { unknown, closed, open };

/// What shows that a trip was commanded. After a crash, the substation's own record can be missing.
enum class TripEvidence : std::uint8_t {
  command,  ///< The substation's record of its command.
  pickup,   ///< Its journal had a stage's pickup, and it found the breaker open at its start.
  order,    ///< A committed order names the breaker, and the substation found it open at its start.
};

struct TripRecord {
  static constexpr std::size_t min_field_count = 7;

  ActuatorId actuator;
  /// Absent for an under-frequency or manual trip.
  std::optional<EventId> event;
  Version version = default_version;
  TripCause cause = TripCause::table;
  TripOutcome outcome = TripOutcome::tripped;
  TimePoint commanded_at{};
  /// The last measurement before the command: a feeder's load, or a unit's output.
  float load_mw = 0;
  EarlierPosition earlier_position = EarlierPosition::unknown;
  TripEvidence evidence = TripEvidence::command;

  bool operator==(const TripRecord&) const = default;
  RAS_FIELDS(actuator.index, event, version, cause, outcome, commanded_at, load_mw,
             earlier_position, evidence, actuator.kind)
};

struct SelectedFeeder {
  FeederId feeder = 0;
  EarlierPosition earlier_position = EarlierPosition::unknown;

  bool operator==(const SelectedFeeder&) const = default;
  RAS_FIELDS(feeder, earlier_position)
};

struct SelectedUnit {
  UnitId unit{};
  EarlierPosition earlier_position = EarlierPosition::unknown;

  bool operator==(const SelectedUnit&) const = default;
  RAS_FIELDS(unit, earlier_position)
};

/// What a substation has selected for an event, which can be nothing.
struct Selection {
  static constexpr std::size_t max_feeder_count = 64;
  static constexpr std::size_t max_unit_count = 32;

  /// The one on which it acted.
  EventRecord report;
  Version version = default_version;
  /// The local default that it held, if version is default_version.
  TableId default_table;
  std::vector<SelectedFeeder> feeders;
  std::vector<SelectedUnit> units;

  bool operator==(const Selection&) const = default;
  RAS_FIELDS(report, version, default_table, feeders, units)
};

/// A breaker has opened, and its substation knows of no command.
struct UncommandedOpening {
  static constexpr std::size_t min_field_count = 5;

  /// A unit only from format level 2.
  ActuatorId actuator;
  /// The latest closed position; the epoch if none is known.
  TimePoint closed_at{};
  /// The first open position.
  TimePoint opened_at{};
  /// False if that was the first position since the substation's start.
  bool is_observed = true;
  /// The last measurement of a feeder's load or a unit's output, or 0.
  float load_mw = 0;

  bool operator==(const UncommandedOpening&) const = default;
  RAS_FIELDS(actuator.index, closed_at, opened_at, is_observed, load_mw, actuator.kind)
};

/// What a field node has done or seen, besides a trip; an EventRecord is a detector's own report.
/// The history stores each once and never changes it. From format level 1; append only.
using Statement = std::variant<EventRecord, Selection, UncommandedOpening>;

/// Substation or detector to the controllers, repeated until acknowledged. A substation includes
/// the events that its trips name; a detector sends events only.
struct Confirmation {
  /// These two keep it and its Acknowledgement within one datagram.
  static constexpr std::size_t max_event_count = 4;
  static constexpr std::size_t max_trip_count = 14;

  std::vector<EventRecord> events;
  std::vector<TripRecord> trips;
  /// On the same clock as the items' times.
  TimePoint sent_at{};
  /// From a substation. A detector's statements are its events.
  std::vector<Statement> statements;

  RAS_FIELDS(events, trips, sent_at, statements)
};

/// Controller to the sender of a Confirmation: these items, echoed, are committed by a majority.
struct Acknowledgement {
  std::vector<EventId> events;
  std::vector<TripRecord> trips;
  std::vector<Statement> statements;

  RAS_FIELDS(events, trips, statements)
};

struct ControllerSignature {
  std::uint8_t controller = 0;
  Signature signature{};

  bool operator==(const ControllerSignature&) const = default;
  RAS_FIELDS(controller, signature)
};

/// One feeder of a BreakerOrder, with its elements of the parallel members.
struct OrderItem {
  FeederId feeder = 0;
  TimePoint opened_at{};
  OpeningId confirmed_id = no_opening_id;

  auto operator<=>(const OrderItem&) const = default;
  RAS_FIELDS(feeder, opened_at, confirmed_id)
};

/// Proves that a majority of the controllers holds an order; see protocol/certificates.hpp.
struct OrderCertificate {
  /// The sender can narrow the certified order: it omits feeders, and shortens the life.
  std::vector<OrderItem> omitted_items;
  TimePoint expires_at{};
  /// In the hash tree over the order's parts.
  std::uint32_t leaf_index = 0;
  std::vector<Digest> proof;
  /// Under the datagram's key epoch.
  std::vector<ControllerSignature> signatures;

  bool operator==(const OrderCertificate&) const = default;
  RAS_FIELDS(omitted_items, expires_at, leaf_index, proof, signatures)
};

/// The monitored elements that an order's units open. Their detectors get the order too, and then
/// set EventRecord::commanded_by.
struct CommandedLosses {
  /// The event that the order relieves.
  EventId event;
  std::vector<ContingencyId> contingencies;

  bool operator==(const CommandedLosses&) const = default;
  RAS_FIELDS(event, contingencies)
};

/// Controller to one substation: a committed make-up, manual shed or restoration. Idempotent, and
/// repeated until telemetry or a confirmation shows the result, or it expires. A close order with
/// no feeder withdraws the close orders that expire no later than it does.
struct BreakerOrder {
  static constexpr std::size_t min_field_count = 12;
  /// With a certificate, so many fit in a datagram.
  static constexpr std::size_t max_trip_feeder_count = 40;
  static constexpr std::size_t max_close_feeder_count = 20;
  /// In an order with no feeder.
  static constexpr std::size_t max_unit_count = 16;

  BreakerAction action = BreakerAction::trip;
  TripCause cause = TripCause::makeup;
  std::vector<FeederId> feeders;
  /// When the order was first issued. It is ignored for a feeder tripped since then.
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// Make-up only: the episode's latest event, and its version.
  std::optional<EventRecord> event;
  Version version = default_version;
  /// Close only: the active table, whose operation counts the substation persists first. The
  /// order is refused until the substation holds that table or a later one and knows no
  /// event since its snapshot.
  TableId table;
  /// Make-up only: the first under-frequency stage that its plan did not count. The order is void
  /// once the substation has measured a lower frequency.
  float min_frequency_hz = 0;
  /// Close only, parallel to feeders: the ledger's time of the trip that the order undoes. The
  /// default is issued_at.
  std::vector<TimePoint> opened_at;
  /// Close only: the latest loss that the controllers know. A later one makes the order void.
  std::optional<TimePoint> latest_loss_at;
  /// Close only, parallel to feeders or empty: the opening that an operator has confirmed, if any.
  std::vector<OpeningId> confirmed_ids;
  /// Required under KeyScheme::individual, unless the order is a withdrawal.
  std::optional<OrderCertificate> certificate;
  /// Trip only, from format level 1. A sender cannot narrow it, and a substation with no live table
  /// ignores it.
  UnitSet units;
  std::optional<CommandedLosses> commanded_losses;

  RAS_FIELDS(action, cause, feeders, issued_at, expires_at, event, version, table, min_frequency_hz,
             opened_at, latest_loss_at, confirmed_ids, certificate, units, commanded_losses)
};

/// Controller to both detectors of a contingency: emit this test event at detected_at.
struct TestOrder {
  EventId event;
  TimePoint detected_at{};

  RAS_FIELDS(event, detected_at)
};

/// Why a datagram or station LAN message was dropped.
enum class DropCause : std::uint8_t {
  malformed,
  unknown_sender,
  unknown_key,
  bad_authenticator,
  unauthorized,
  expired,
};
inline constexpr std::array<std::string_view, 6> drop_cause_names = {
    "malformed", "unknown_sender", "unknown_key", "bad_authenticator", "unauthorized", "expired"};
using DropCounts = std::array<std::uint32_t, drop_cause_names.size()>;

/// Alarms that a substation or detector raises by itself.
enum class FieldAlarm : std::uint8_t {
  degraded,
  clock_suspect,
  disk_failure,
  station_lan_failure,
  signal_disagreement,
  overfrequency_reclose,
  frequency_scan_slow,
};
inline constexpr std::array<std::string_view, 7> field_alarm_names = {"degraded",
                                                                      "clock_suspect",
                                                                      "disk_failure",
                                                                      "station_lan_failure",
                                                                      "signal_disagreement",
                                                                      "overfrequency_reclose",
                                                                      "frequency_scan_slow"};

/// What a node's own files were provisioned for.
struct ProvisionedModel {
  /// The revision of the grid model for which it has addresses and keys.
  std::uint64_t revision = 0;
  /// From compute_equipment_digests; 0 for the equipment of revision 0.
  std::uint32_t equipment_digest = 0;
  /// A substation's.
  std::optional<ZoneId> zone;

  RAS_FIELDS(revision, equipment_digest, zone)
};

/// A substation's exempt feeders in one local default, in rotation if there are more than fit. The
/// leader recovers them from this after a restore from a backup.
struct HeldExemptions {
  static constexpr std::size_t max_feeder_count = 32;
  /// A heartbeat with more failed_paths has no room for a report.
  static constexpr std::size_t max_failed_path_count = 64;

  TableId default_table;
  std::vector<FeederId> protected_feeders;
  std::vector<FeederId> inhibited_feeders;

  RAS_FIELDS(default_table, protected_feeders, inhibited_feeders)
};

/// A later lease has a higher one.
struct LeaseId {
  std::uint64_t term = 0;
  std::uint32_t sequence = 0;

  auto operator<=>(const LeaseId&) const = default;
  RAS_FIELDS(term, sequence)
};

/// Every node to the controllers, each second and on any change.
struct Heartbeat {
  static constexpr std::size_t max_failed_path_count = 128;
  static constexpr std::size_t max_opening_count = 10;
  static constexpr std::size_t max_unclosed_count = 32;

  TimePoint sent_at{};
  /// Present when the sender requests a TimeReply: its monotonic clock, to be echoed.
  std::optional<Duration> time_request;
  /// The newest complete table, and when it became complete.
  TableId newest_table;
  TimePoint newest_table_received_at{};
  TableId default_table;
  /// Bit n is set while FieldAlarm n is active.
  std::uint32_t alarm_mask = 0;
  DropCounts drop_counts{};
  /// The key epochs that the sender accepts, starting with the one that it sends under.
  Bytes key_epochs;
  /// Substations: 2 * site + plane for each detector site whose probes do not arrive on that plane.
  std::vector<std::uint32_t> failed_paths;
  std::uint32_t timing_digest = timing::compute_settings_digest();
  /// From a detector.
  std::vector<ElementStatus> elements;
  ProvisionedModel provisioned_model;
  /// From a substation: its open breakers, in rotation if there are more than fit.
  std::vector<BreakerOpening> openings;
  /// From a substation that cannot write its journal or hears no controller.
  bool is_close_blocked = false;
  /// From a substation: the newest version that it has held, also before a restart.
  Version journal_version = default_version;
  /// From a substation: the open feeders that get no further command for the restoration with this
  /// issued_at.
  TimePoint failed_restoration_at{};
  std::vector<FeederId> unclosed_feeders;
  /// The highest that the sender's release reads. decode_body gives level_0 if it is absent.
  FormatLevel supported_format_level = newest_format_level;
  /// From a substation that has exempt feeders.
  std::optional<HeldExemptions> exemptions;
  /// From a detector whose supply has just returned: see PowerReadings::frequency.
  bool needs_frequency = false;
  /// From a substation: the scan of its frequency meter; 0 until that is measured.
  std::uint16_t frequency_scan_ms = 0;
  /// From a substation to which no fragment of any table has come for two periods.
  bool receives_no_tables = false;
  /// From a detector: the lease that it holds. It never uses an earlier one again.
  std::optional<LeaseId> acknowledged_lease;
  /// From a substation: the position that a restart would find.
  OutputSwitch output_switch;

  RAS_FIELDS(sent_at, time_request, newest_table, newest_table_received_at, default_table,
             alarm_mask, drop_counts, key_epochs, failed_paths, timing_digest, elements,
             provisioned_model, openings, is_close_blocked, journal_version, failed_restoration_at,
             unclosed_feeders, supported_format_level, exemptions, needs_frequency,
             frequency_scan_ms, receives_no_tables, acknowledged_lease, output_switch)
};

/// To the sender of a Heartbeat that has a time_request.
struct TimeReply {
  Duration time_request{};
  TimePoint sender_time{};
  /// How far sender_time can be off, if it is only an estimate.
  Duration max_error{};
  /// Whether sender_time is the controllers' time.
  bool is_confirmed = false;
  /// The sender's wall clock minus sender_time.
  Duration wall_lead{};
  /// From a controller: the plane that carried the request and this reply.
  std::uint8_t plane = 0;

  RAS_FIELDS(time_request, sender_time, max_error, is_confirmed, wall_lead, plane)
};

/// A committed version, and the times of the events for which a detector can name it.
struct LeasedVersion {
  Version version = default_version;
  TimePoint activation_time{};
  TimePoint retired_at{};

  bool operator==(const LeasedVersion&) const = default;
  RAS_FIELDS(version, activation_time, retired_at)
};

/// Leader to the detectors; see protocol/lease.hpp.
struct Lease {
  /// These two keep it within one datagram.
  static constexpr std::size_t max_version_count = 16;
  static constexpr std::size_t max_detector_count = 4800;

  /// Only release 0.2 reads these two: since settled_at, no detector names an older table.
  TableId settled_table;
  TimePoint settled_at{};
  LeaseId id;
  /// A majority was still in the leader's term at this time.
  TimePoint confirmed_at{};
  /// No detector names a version that is not listed for an event before this time.
  TimePoint valid_until{};
  /// In ascending order, without those that have been retired for longer than an event's life.
  std::vector<LeasedVersion> versions;
  /// A bit for each detector that must not rely on valid_until, lowest bit first. The leader does
  /// not hear them, so it could not revoke the promise.
  Bytes excluded_detectors;
  /// A table waits for the acknowledgements.
  bool is_reply_requested = false;

  bool is_granted_to(std::uint32_t detector) const {
    return detector < max_detector_count &&
           (detector / 8 >= excluded_detectors.size() ||
            (excluded_detectors[detector / 8] >> detector % 8 & 1) == 0);
  }

  RAS_FIELDS(settled_table, settled_at, id, confirmed_at, valid_until, versions, excluded_detectors,
             is_reply_requested)
};

/// The forms in which a node can fetch a section. Only a table with a delta has all three.
enum class SectionForm : std::uint8_t {
  /// The delta if the table has one, and otherwise the Zstandard frame. Every node needs it.
  pushed,
  /// For a node that lacks the delta's base, from a controller.
  frame,
  /// The same from a detector, which has only received the delta: the decompressed section.
  content,
};

/// What the controllers sign, once for each table.
struct TableManifest {
  static constexpr std::size_t min_field_count = 3;

  TableId table;
  /// Root of the hash tree over the table's fragments.
  Digest root{};
  std::uint32_t section_count = 0;
  /// From format level 2: see push_pacing.hpp.
  std::uint16_t push_extension_ms = 0;
  /// From format level 2: that of TableDelta, if the table has one.
  std::optional<std::uint64_t> base_digest_prefix;

  /// The TableFragment::section of a section in that form.
  std::uint32_t get_section_number(std::uint32_t section, SectionForm form) const {
    return static_cast<std::uint32_t>(form) * section_count + section;
  }

  bool operator==(const TableManifest&) const = default;
  RAS_FIELDS(table, root, section_count, push_extension_ms, base_digest_prefix)
};

/// Part of one section of a table. It proves its own origin, so any node can relay it.
struct TableFragment {
  static constexpr std::size_t min_field_count = 9;
  /// The index, in section 0, of the fragment that has cosignatures and no payload.
  static constexpr std::uint32_t certificate_index = UINT32_MAX;

  TableManifest manifest;
  std::uint8_t key_epoch = 0;
  Signature signature{};
  /// 0 is the common section, and 1 + n the section of zone n. The other SectionForms follow.
  std::uint32_t section = 0;
  std::uint32_t index = 0;
  std::uint32_t count = 0;
  Bytes payload;
  std::uint32_t leaf_index = 0;
  std::vector<Digest> proof;
  /// KeyScheme::individual: whose signature it is. The table then also needs its certificate.
  std::optional<std::uint8_t> signer;
  /// In the certificate: those that make a majority with the signer.
  std::vector<ControllerSignature> cosignatures;

  bool is_certificate() const { return index == certificate_index; }

  RAS_FIELDS(manifest, key_epoch, signature, section, index, count, payload, leaf_index, proof,
             signer, cosignatures)
};

/// Consecutive nodes of one role.
struct NodeRange {
  std::uint16_t first = 0;
  std::uint16_t count = 0;

  auto operator<=>(const NodeRange&) const = default;
  RAS_FIELDS(first, count)
};

/// Leader to a detector, on a network without multicast: send the fragment to these nodes.
struct FragmentRelay {
  static constexpr std::size_t max_recipient_count = 256;

  TableFragment fragment;
  std::uint8_t plane = 0;
  Role role = Role::substation;
  std::vector<NodeRange> recipients;

  RAS_FIELDS(fragment, plane, role, recipients)
};

/// The fragments of a section that the requester lacks; all of them if indices is empty.
struct SectionRequest {
  std::uint32_t section = 0;
  std::vector<std::uint32_t> indices;

  RAS_FIELDS(section, indices)
};

/// How many events, detected at or after since, a substation's summed loss includes.
struct LossCount {
  TimePoint since{};
  std::uint32_t count = 0;

  RAS_FIELDS(since, count)
};

/// Only release 0.2 sends or uses this: adjacent shares that a version has removed from the stack.
struct StackRange {
  TableId default_table;
  TimePoint snapshot_time{};
  std::int32_t start_kw = 0;
  std::int32_t end_kw = 0;
  std::optional<StackInterval> interval;

  RAS_FIELDS(default_table, snapshot_time, start_kw, end_kw, interval)
};

/// Substation or detector to a controller or detector.
struct TableRequest {
  static constexpr std::size_t min_field_count = 7;

  TimePoint sent_at{};
  /// With sections: the table to repair. Without: send the first fragment of each of the two
  /// newest tables that is newer than this one.
  TableId table;
  std::vector<SectionRequest> sections;
  /// Until the controllers have confirmed the sender's time: its monotonic clock, to be echoed in a
  /// DetectorTimeReply.
  std::optional<Duration> time_request;
  /// Set by a substation that has no usable table.
  std::optional<LossCount> loss_count;
  /// Set while an event from before the sender's start can be open. A LossHistory answers it.
  std::optional<Duration> uptime;
  std::optional<StackRange> removed_shares;
  /// From format level 2: the answer is to have only so many of the requested fragments.
  std::optional<std::uint32_t> max_fragment_count;
  /// From format level 2: the fragments are to be sent on this plane alone.
  std::optional<std::uint8_t> answer_plane;

  RAS_FIELDS(sent_at, table, sections, time_request, loss_count, uptime, removed_shares,
             max_fragment_count, answer_plane)
};

/// Controller to controller: one datagram of the consensus transport.
struct PeerPacket {
  static constexpr std::size_t max_payload_size = 1140;
  Bytes payload;

  RAS_FIELDS(payload)
};

/// Detector to the sender of a TableRequest that has a time_request, so that a node that can hear
/// events can also get the time. It is signed, and so must name its recipient.
struct DetectorTimeReply {
  NodeId recipient;
  TimeReply reply;

  RAS_FIELDS(recipient, reply)
};

/// Detector to a substation whose LossCount is lower than its own: the latest expired events. They
/// add to the summed loss of the local default, and never trip anything. A controller or detector
/// also sends one to a field node that has just started.
struct LossHistory {
  /// The most records in the answer to one LossCount.
  static constexpr std::size_t max_size = 20;
  /// So many records with every field and a signature fit in a datagram.
  static constexpr std::size_t max_full_size = 5;

  std::vector<EventRecord> events;
  std::optional<StackRange> removed_shares;

  RAS_FIELDS(events, removed_shares)
};

/// Detector to its partner: what it would report for each element. Controller to a detector whose
/// value lacks support: what the substation measures. It is signed, and so must name its recipient.
struct PowerReadings {
  static constexpr std::size_t max_reading_count = 48;

  TimePoint sent_at{};
  NodeId recipient;
  std::vector<PowerReading> readings;
  /// The sender has no current readings of its partner, as after its start.
  bool is_reply_requested = false;
  /// From a controller, on request.
  std::optional<FrequencyReading> frequency;

  RAS_FIELDS(sent_at, recipient, readings, is_reply_requested, frequency)
};

/// Controller to controller: the sender holds the table or order that the statement names.
struct Endorsement {
  /// From protocol/certificates.hpp.
  Bytes statement;
  /// For each of the sender's epochs of KeyScheme::individual.
  std::map<std::uint8_t, Signature> signatures;
  /// The sender lacks a majority's signatures.
  bool is_reply_requested = false;

  RAS_FIELDS(statement, signatures, is_reply_requested)
};

/// Controller to the detectors, from format level 1, while a committed manual shed is in force.
struct ManualShedNotice {
  std::uint64_t command_id = 0;
  TimePoint issued_at{};
  std::uint32_t load_kw = 0;

  RAS_FIELDS(command_id, issued_at, load_kw)
};

/// The index of an alternative is its wire type: append only.
using Message = std::variant<EventNotice, Telemetry, Confirmation, Acknowledgement, BreakerOrder,
                             TestOrder, Heartbeat, TimeReply, Lease, TableFragment, TableRequest,
                             PeerPacket, DetectorTimeReply, LossHistory, PowerReadings, Endorsement,
                             ManualShedNotice, FragmentRelay, RosterPoll, RosterReply>;

}  // namespace ras
