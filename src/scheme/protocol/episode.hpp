#pragma once

// Which table an event is evaluated on, and with which earlier events. Every node uses this code.
//
// A table covers the events that were detected before its snapshot. The later ones are open against
// it, and are the input of its entry rule. An event takes the newest table that it or an earlier
// event names, unless an open event names an older table that covers the same events: it then takes
// the earliest such event's. So overlapping events share one version, and a storm moves to a new
// table as soon as that table covers more.
//
// The result depends on the set of reports, never on their order of arrival. EventRecord::hold
// delays action until the reports that matter have arrived: see models/episode_version.pml.
//
// No hold waits for a late report, so it must not change the version of the events that overtook
// it. For the choice of version alone, it counts as detected when it was sent. If the network has
// delayed it until after their trips, it counts as detected on its arrival.

#include <array>
#include <functional>

#include "scheme/protocol/messages.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// The settings that group events into episodes; by default the configured ones.
struct EpisodeTiming {
  Duration table_life = timing::table_life;
  Duration table_period = timing::table_period;
  Duration event_life = timing::event_life;

  RAS_FIELDS(table_life, table_period, event_life)
};

bool is_covered(const TableId& table, const EventRecord& event);
/// Whether the table is a committed version that an event detected at the time may use.
bool is_within_life(const TableId& table, TimePoint time, Duration life = timing::table_life);

/// Whether two reports are of one contingency and one StepKind within timing::loss_window, or of
/// one test.
bool is_same_loss(const EventRecord& first, const EventRecord& second);

/// When the event counts as detected in the choice of version.
inline TimePoint get_version_time(const EventRecord& event) {
  return event.detected_at + std::max(event.send_delay, Duration{});
}

/// A report that arrives later than this after get_version_time can only be its last repeat. So it
/// is late at every node, unless the nodes that had it have relayed it.
inline Duration get_max_timely_delay() {
  return timing::arrival_bound + 40ms;
}

/// Whether every node prefers report to other, which is of the same loss or test.
bool outranks_report(const EventRecord& report, const EventRecord& other);

/// A detector adds this to the full hold of a report whose power is disputed. The report then ranks
/// behind its partner's, and still no substation waits longer than timing::arrival_bound.
inline constexpr Duration disputed_report_delay = 20ms;
/// Whether even a substation on the local default waits for the partner's report.
bool yields_to_partner(const EventRecord& report);

/// The input of the entry rule for one event.
struct EventPrefix {
  /// Version 0 if no table is within its life.
  TableId table;
  /// The open events in detection order, up to and including this one.
  std::span<const EventRecord> events;
};

/// One report of each recent loss, in detection order. A span or pointer into it is valid until the
/// next change. Its const functions fill a cache, so only one thread may use a log.
class EventLog {
 public:
  using TableLookup = std::function<TableId(TimePoint detected_at)>;

  /// find_own_table gives this node's active table, which stands in for a report that names none.
  explicit EventLog(TableLookup find_own_table, const EpisodeTiming& episode_timing = {})
      : find_own_table_(std::move(find_own_table)), timing_(episode_timing) {}

  /// Whether the report is of a new loss, or is released before the known report.
  bool is_preferred(const EventRecord& report) const;
  /// The same, but a report that arrives after the trip deadline changes no table: the trips have
  /// been made, unless the known report was itself sent too late for any.
  bool would_change(const EventRecord& report, TimePoint now) const;
  /// Call it before a report from a notice is added. If that is the first of a live loss, is not
  /// timely, and later events had been released by received_at, the loss takes their version.
  void record_arrival(const EventRecord& report, TimePoint received_at);
  /// Inserts a report that is not a test, if would_change holds.
  void add_report(const EventRecord& report, TimePoint now);
  /// Inserts the report, in place of any other of its loss.
  void replace_report(const EventRecord& report);
  /// The known report of the same loss, or nullptr.
  const EventRecord* find_loss(const EventRecord& report) const;

  /// event is a test, or a reference into the log.
  EventPrefix find_prefix(const EventRecord& event) const;
  /// EventPrefix::table. The event need not be in the log.
  TableId choose_table(const EventRecord& event) const;
  /// event is a reference into the log. The result is positive, and changes whenever a change of
  /// the log can have changed the prefix of this event or of an earlier one.
  std::uint64_t get_revision(const EventRecord& event) const {
    return states_.at(&event - events_.data()).revision;
  }
  std::span<const EventRecord> get_events() const { return events_; }
  std::span<const EventRecord> find_events_since(TimePoint time) const;
  /// The latest loss of an armed contingency that was detected by the time, or nullptr.
  const EventRecord* find_latest_armed(TimePoint time) const;

  /// Lets count more events be added without allocating.
  void reserve_events(std::size_t count) {
    events_.reserve(events_.size() + count);
    states_.reserve(events_.size() + count);
  }
  template <typename Predicate>
  void erase_events(Predicate predicate) {
    if (std::erase_if(events_, predicate) > 0) {
      reset_states(TimePoint::min());
    }
  }

 private:
  struct LateArrival {
    ContingencyId contingency{};
    TimePoint detected_at{};
    TimePoint received_at{};
  };

  struct EventState {
    std::uint64_t revision = 0;
    /// The result of find_version_time.
    TimePoint version_time{};
    /// The result of choose_table, unless that depends on find_own_table_.
    mutable std::optional<TableId> table;
  };

  /// Call it after a change of the reports that were detected at changed_at or later.
  void reset_states(TimePoint changed_at);
  /// Both set uses_own_table if they call find_own_table_.
  TableId compute_table_choice(const EventRecord& event, bool& uses_own_table) const;
  TableId get_named_table(const EventRecord& event, bool& uses_own_table) const;
  /// nullptr unless event is a reference into the log.
  const EventState* find_state(const EventRecord& event) const;
  /// get_version_time, or the time of a late arrival.
  TimePoint find_version_time(const EventRecord& event) const;
  std::pair<TimePoint, EventId> get_version_order(const EventRecord& event) const;

  TableLookup find_own_table_;
  EpisodeTiming timing_;
  std::vector<EventRecord> events_;
  /// Parallel to events_.
  std::vector<EventState> states_;
  std::uint64_t revision_ = 0;
  /// A ring, so that the trip path allocates nothing.
  std::array<LateArrival, 8> late_arrivals_{};
  std::size_t late_arrival_count_ = 0;
};

}  // namespace ras
