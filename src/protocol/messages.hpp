#pragma once

// Every WAN message. protocol/envelope.hpp authenticates and encodes them.

#include <array>
#include <variant>

#include "common/bytes.hpp"
#include "common/points.hpp"

namespace ras {

inline constexpr std::size_t max_datagram_size = 1200;

using Digest = std::array<std::uint8_t, 16>;
using Signature = std::array<std::uint8_t, 64>;

/// Names one committed table. Tables are ordered by snapshot time. For a local default the
/// version is 0, and the snapshot time is the time at which it was computed.
struct TableId {
  TimePoint snapshot_time{};
  Version version = default_version;
  /// The first 8 bytes of the table's digest.
  std::uint64_t digest_prefix = 0;

  auto operator<=>(const TableId&) const = default;
  RAS_FIELDS(snapshot_time, version, digest_prefix)
};

/// An event as a detector stamped it. Copies are combined by protocol/episode.hpp.
struct EventRecord {
  /// So many take no more room than the pin that a record with any of them lacks.
  static constexpr std::size_t max_standing_count = 6;

  EventId id;
  TimePoint detected_at{};
  /// The table active at detection; version 0 and no other field if the detector was degraded.
  TableId pin;
  /// Events detected from this time on are in the same episode as this one.
  TimePoint open_since{};
  /// No substation acts on the event before detected_at + hold.
  Duration hold{};
  /// The detector pinned version 0, and a receiver replaced that with the table of the period.
  bool is_pin_inferred = false;
  /// With a pin of version 0: TableHeader::standing_contingencies of the detector's last table.
  std::vector<ContingencyId> standing_contingencies;

  bool operator==(const EventRecord&) const = default;
  RAS_FIELDS(id, detected_at, pin, open_since, hold, is_pin_inferred, standing_contingencies)
};

/// The sender's result for the feeders from first_feeder on, one bit each, lowest bit first. bits
/// is one Zstandard frame, or empty in a notice without a bitmap.
struct TargetBitmap {
  Version version = default_version;
  FeederId first_feeder = 0;
  Bytes bits;

  bool operator==(const TargetBitmap&) const = default;
  RAS_FIELDS(version, first_feeder, bits)
};

/// Controller to the detectors, which pass it on in their notices: make-ups have replaced these
/// feeders in the episode of the event. It reaches a substation that hears no controller.
struct Exclusions {
  EventId event;
  TimePoint issued_at{};
  TargetBitmap feeders;

  bool operator==(const Exclusions&) const = default;
  RAS_FIELDS(event, issued_at, feeders)
};

/// Detector to everyone; also controller to an unconfirmed substation, as a second path.
struct EventNotice {
  /// So many records fit in a datagram without a bitmap.
  static constexpr std::size_t max_episode_size = 16;

  EventRecord event;
  /// The episode's other events as the sender knows them: the earliest, then the latest that fit.
  std::vector<EventRecord> episode;
  TargetBitmap targets;
  std::optional<Exclusions> exclusions;

  RAS_FIELDS(event, episode, targets, exclusions)
};

/// Substation or detector to the controllers: the samples of one station LAN message.
struct Telemetry {
  std::vector<PointSample> samples;

  RAS_FIELDS(samples)
};

enum class TripOutcome : std::uint8_t { tripped, breaker_failed };

struct TripRecord {
  FeederId feeder = 0;
  /// Absent for an under-frequency or manual trip.
  std::optional<EventId> event;
  Version version = default_version;
  TripCause cause = TripCause::table;
  TripOutcome outcome = TripOutcome::tripped;
  TimePoint commanded_at{};
  /// The feeder's last measurement before the command.
  float load_mw = 0;

  bool operator==(const TripRecord&) const = default;
  RAS_FIELDS(feeder, event, version, cause, outcome, commanded_at, load_mw)
};

/// Substation or detector to the controllers, repeated until acknowledged. A substation includes
/// the events that its trips name; a detector sends events only.
struct Confirmation {
  std::vector<EventRecord> events;
  std::vector<TripRecord> trips;

  RAS_FIELDS(events, trips)
};

/// Controller to the sender of a Confirmation: these items, echoed, are committed by a majority.
struct Acknowledgement {
  std::vector<EventId> events;
  std::vector<TripRecord> trips;

  RAS_FIELDS(events, trips)
};

/// Controller to one substation: a committed make-up, manual shed or restoration. Idempotent, and
/// repeated until telemetry or a confirmation shows the result, or it expires.
struct BreakerOrder {
  BreakerAction action = BreakerAction::trip;
  TripCause cause = TripCause::makeup;
  std::vector<FeederId> feeders;
  /// When the order was first issued. It is ignored for a feeder commanded since then.
  TimePoint issued_at{};
  TimePoint expires_at{};
  /// Make-up only: the episode's latest event, and its version.
  std::optional<EventRecord> event;
  Version version = default_version;
  /// Close only: the active table, whose operation counts the substation persists first. The
  /// order is refused until the substation holds that table or a later one that covers every
  /// event that it knows.
  TableId table;
  /// Make-up only: these feeders have been replaced. They are not opened, now or by a later event
  /// of the episode.
  bool is_exclusion = false;

  RAS_FIELDS(action, cause, feeders, issued_at, expires_at, event, version, table, is_exclusion)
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
  unqualified_signal,
};
inline constexpr std::array<std::string_view, 7> drop_cause_names = {
    "malformed",    "unknown_sender", "unknown_key",       "bad_authenticator",
    "unauthorized", "expired",        "unqualified_signal"};
using DropCounts = std::array<std::uint32_t, drop_cause_names.size()>;

/// Alarms that a substation or detector raises by itself.
enum class FieldAlarm : std::uint8_t {
  degraded,
  clock_suspect,
  disk_failure,
  station_lan_failure,
  signal_disagreement,
};
inline constexpr std::array<std::string_view, 5> field_alarm_names = {
    "degraded", "clock_suspect", "disk_failure", "station_lan_failure", "signal_disagreement"};

/// Every node to the controllers, each second and on any change.
struct Heartbeat {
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
  /// The detector knows an event from before newest_table's coverage time that it does not cover.
  bool disputes_newest_table = false;

  RAS_FIELDS(sent_at, time_request, newest_table, newest_table_received_at, default_table,
             alarm_mask, drop_counts, key_epochs, disputes_newest_table)
};

/// To the sender of a Heartbeat that has a time_request.
struct TimeReply {
  Duration time_request{};
  TimePoint sender_time{};
  /// How far sender_time can be off, if it is only an estimate.
  Duration max_error{};
  /// Whether a majority of controllers has confirmed the sender's time.
  bool is_confirmed = false;

  RAS_FIELDS(time_request, sender_time, max_error, is_confirmed)
};

/// Leader to the detectors: since settled_at, every detector that could pin an older table has
/// held this one, and none disputes it. settled_at is the latest of their newest_table_received_at.
struct Settlement {
  TableId table;
  TimePoint settled_at{};

  RAS_FIELDS(table, settled_at)
};

/// What the controllers sign, once for each table.
struct TableManifest {
  TableId table;
  /// Root of the hash tree over the table's fragments.
  Digest root{};
  std::uint32_t section_count = 0;

  bool operator==(const TableManifest&) const = default;
  RAS_FIELDS(table, root, section_count)
};

/// Part of one section of a table. It proves its own origin, so any node can relay it.
struct TableFragment {
  TableManifest manifest;
  std::uint8_t key_epoch = 0;
  Signature signature{};
  /// 0 is the common section, and 1 + n the section of zone n.
  std::uint32_t section = 0;
  std::uint32_t index = 0;
  std::uint32_t count = 0;
  Bytes payload;
  std::uint32_t leaf_index = 0;
  std::vector<Digest> proof;

  RAS_FIELDS(manifest, key_epoch, signature, section, index, count, payload, leaf_index, proof)
};

/// The fragments of a section that the requester lacks; all of them if indices is empty.
struct SectionRequest {
  std::uint32_t section = 0;
  std::vector<std::uint32_t> indices;

  RAS_FIELDS(section, indices)
};

/// Substation or detector to a controller or detector.
struct TableRequest {
  TimePoint sent_at{};
  /// With sections: the table to repair. Without: send the first fragment of each of the two
  /// newest tables that is newer than this one.
  TableId table;
  std::vector<SectionRequest> sections;
  /// Until the controllers have confirmed the sender's time: its monotonic clock, to be echoed in a
  /// DetectorTimeReply.
  std::optional<Duration> time_request;

  RAS_FIELDS(sent_at, table, sections, time_request)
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

/// The index of an alternative is its wire type: append only.
using Message = std::variant<EventNotice, Telemetry, Confirmation, Acknowledgement, BreakerOrder,
                             TestOrder, Heartbeat, TimeReply, Settlement, TableFragment,
                             TableRequest, PeerPacket, DetectorTimeReply, Exclusions>;

}  // namespace ras
