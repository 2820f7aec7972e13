#pragma once

#include <set>

#include "controller/types/context.hpp"
#include "scheme/protocol/episode.hpp"

namespace ras {

/// The recent events that this controller believes, committed or not.
///
/// A detector's word or the log is enough. A substation's is not, because one stolen key must not
/// forge an event: it takes a second substation, or telemetry that shows the element open. Failing
/// both, the event is stored as unverified once it is too old to affect a table or a make-up.
///
/// The reports of one loss can have different IDs, and two losses the same. So a loss is identified
/// by its time, as protocol/event_time.hpp explains, and the registry gives it one ID of its own.
class EventRegistry {
 public:
  using Context = ContextOf<uses::State, uses::Estimator>;

  struct KnownEvent {
    EventRecord record;
    TimePoint heard_at{};
    /// Among all the loss's reports. Tables cover it, so that no detector uses it again.
    std::uint32_t highest_sequence = 0;
    /// See StoredEvent::is_unverified.
    bool is_unverified = false;
  };

  explicit EventRegistry(const Context& context) : context_(context) {}

  /// See EventLog::record_arrival.
  void record_arrival(const EventRecord& report, TimePoint received_at) {
    log_.record_arrival(report, received_at);
  }
  /// From a detector, or one that a peer believes.
  void add_report(const EventRecord& report, TimePoint now);
  /// From a detector's confirmation. No substation states an empty selection for a report without a
  /// hold. So if the loss was first heard after its expiry, such a report counts by its rank.
  void add_confirmed_report(const EventRecord& report, TimePoint now);
  /// The report on which a substation acted. It counts however late it arrives, since this
  /// controller may have missed it.
  void add_witness(SubstationId substation, const EventRecord& report, TimePoint now);
  /// Does nothing if the loss is known.
  void add_unverified(const EventRecord& report, TimePoint now);
  void add_committed(const EventRecord& record, TimePoint now);
  /// A field node has reported this as its newest table.
  void add_field_table(const TableId& table);
  /// Whether a field node has reported a version that is active and within its life at the time.
  bool has_usable_field_table(TimePoint time) const;
  /// default_version until a field node has reported a version.
  Version get_highest_field_version() const { return highest_field_version_; }
  /// Call after a snapshot has replaced the history.
  void adopt_stored_ids(TimePoint now);
  /// Call when this controller's time has been confirmed, or has stepped. Forgets the
  /// uncommitted events that were not current when they were heard. Their senders repeat them.
  void discard_misdated_events(Duration step);
  /// Checks lone witnesses against telemetry, and forgets old committed events.
  void advance(TimePoint now);

  /// The ID that the report's loss has, or would get.
  EventId resolve_id(const EventRecord& report) const;
  /// The confirmation with every event ID resolved.
  Confirmation resolve_ids(const Confirmation& confirmation) const;

  /// Test events included.
  const std::map<EventId, KnownEvent>& get_events() const { return events_; }
  /// Real events only.
  const EventLog& get_log() const { return log_; }
  /// Increases whenever the events change.
  std::uint64_t get_revision() const { return revision_; }
  /// Whether a real event was detected less than the duration ago.
  bool has_event_within(Duration duration, TimePoint now) const;
  /// When the losses were detected that a report or a claim names, and that the history lacks.
  std::vector<TimePoint> list_uncommitted_loss_times() const;
  /// The events that one substation has claimed for a while and nothing corroborates.
  std::vector<EventId> get_uncorroborated_events(TimePoint now) const;

  /// Raises counts to include every known or stored real event detected before the time.
  /// If the field has a version that the history has lost, as after a restore from a backup, any
  /// counted sequence may have been used, and counts covers all of them.
  void count_events_before(TimePoint time, OperationCounts& counts) const;
  /// When the latest known or stored loss of an armed contingency was detected.
  TimePoint get_latest_loss_time(TimePoint now) const;
  /// Whether the active table fails to cover that loss.
  bool is_episode_open(TimePoint now) const;

 private:
  struct Claim {
    EventRecord record;
    std::set<SubstationId> witnesses;
    TimePoint heard_at{};
  };

  /// Makes the report that of its loss if the loss is new, or if is_preferred is set.
  void accept_report(EventRecord report, bool is_preferred, TimePoint now);
  /// Replaces the known event of the same loss, and any other with the same ID.
  void set_record(const EventRecord& record, TimePoint now);
  /// The history's, unless the field has reported earlier tables and not that one.
  TableId find_substitute_table(TimePoint detected_at) const;
  const KnownEvent* find_loss(const EventRecord& report) const;
  std::optional<EventId> find_known_id(const EventRecord& report) const;

  Context context_;
  std::map<EventId, KnownEvent> events_;
  std::set<TableId> field_tables_;
  Version highest_field_version_ = default_version;
  EventLog log_{[this](TimePoint detected_at) { return find_substitute_table(detected_at); }};
  std::vector<Claim> claims_;
  std::uint64_t revision_ = 0;
};

}  // namespace ras
