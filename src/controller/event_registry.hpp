#pragma once

#include <set>

#include "controller/context.hpp"
#include "protocol/episode.hpp"

namespace ras {

/// The recent events that this controller believes, committed or not.
///
/// A detector's word or the log is enough. A substation's is not, because one stolen key must not
/// forge an event: it takes a second substation, or the relay's operation count in telemetry.
class EventRegistry {
 public:
  /// How long after its detection an event is followed.
  static constexpr Duration horizon = 60s;

  struct KnownEvent {
    EventRecord record;
    TimePoint heard_at{};
  };

  explicit EventRegistry(const ControllerContext& context) : context_(context) {}

  /// A copy from a detector, or one that a peer believes.
  void add_trusted_copy(const EventRecord& copy, TimePoint now);
  /// The record on which a substation acted. The record with most witnesses replaces the known
  /// one, since this controller may have heard other copies than the substations did. A
  /// degraded substation acts on the first copy, so without has_table_trip it outvotes no better
  /// one.
  void add_witness(SubstationId substation, const EventRecord& copy, bool has_table_trip,
                   TimePoint now);
  void add_committed(const EventRecord& record, TimePoint now);
  /// Checks lone witnesses against telemetry, and forgets old committed episodes.
  void advance(TimePoint now);

  /// Test events included.
  const std::map<EventId, KnownEvent>& get_events() const { return events_; }
  /// Real events only.
  const EventLog& get_log() const { return log_; }
  /// Increases whenever the events change.
  std::uint64_t get_revision() const { return revision_; }
  /// Whether a real event was detected less than the duration ago.
  bool has_event_within(Duration duration, TimePoint now) const;
  /// The events that one substation has claimed for a while and nothing corroborates.
  std::vector<EventId> get_uncorroborated_events(TimePoint now) const;

  /// Raises counts to include every known or stored real event detected before the time.
  void count_events_before(TimePoint time, OperationCounts& counts) const;
  /// Whether the active table fails to cover some known or stored real event.
  bool is_episode_open(TimePoint now) const;
  /// Whether the table, which may be null, covers every known or stored real event.
  bool are_events_covered(const StoredTable* table) const;

 private:
  struct Claim {
    EventRecord record;
    std::set<SubstationId> witnesses;
    TimePoint heard_at{};
    bool has_table_trip = false;
  };

  bool adopt_stored_event(const EventId& event, TimePoint now);
  void set_record(const EventRecord& record, TimePoint now);
  void apply_claims(const EventId& event, TimePoint now);
  void rebuild_log();

  const ControllerContext& context_;
  std::map<EventId, KnownEvent> events_;
  EventLog log_;
  std::vector<Claim> claims_;
  std::uint64_t revision_ = 0;
};

}  // namespace ras
