#pragma once

#include <deque>
#include <set>

#include "controller/tracking/event_registry.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "controller/tracking/unapplied_tables.hpp"
#include "controller/types/controller_view.hpp"

namespace ras {

/// Follows every target of the recent events to a final status, and reports each change. It needs
/// neither a leader nor, given a notice with a bitmap, the table.
class TargetTracker {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Consensus, uses::Clock, uses::Output>;

  /// Every target has a status this long after the detection, plus at most one tick. On the
  /// default network over 99% have been confirmed by then, and it leaves 33 ms for a slow host.
  static Duration get_first_report_delay() { return timing::trip_deadline + 15ms; }
  /// From this long after the detection no target is unconfirmed.
  static Duration get_final_report_delay() {
    return timing::event_life + timing::scale_to_network(500ms);
  }

  TargetTracker(const Context& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  /// The registry must have been given the notice's events.
  void add_notice(const EventNotice& notice, TimePoint now);
  void add_confirmed_trip(const TripRecord& trip, TimePoint now);
  /// As add_confirmed_trip, but also reports a trip whose event is too old to be tracked.
  void add_committed_trip(const TripRecord& trip, TimePoint now);
  void scan_log(const raft::Node& raft) { unapplied_tables_.scan_log(raft); }
  void add_relayed_trips(const TripRelay& relay);
  void add_makeup(const TripOrder& order, TimePoint now);

  /// Publishes the reports that are due, and repeats live events to unconfirmed substations.
  /// Returns what to send to the other controllers.
  std::vector<TripRelay> advance(TimePoint now);
  /// Whether a report or a deadline is pending, so that advance must be called at a fast rate.
  bool is_busy() const { return is_busy_; }
  /// Whether an event with unconfirmed targets is close to its report deadline.
  bool is_urgent() const { return is_urgent_; }

  /// unknown_event, for each event whose targets this controller cannot name, and shed_incomplete
  /// or unit_not_tripped for one that is not committed.
  void add_alarms(TimePoint now, std::vector<Alarm>& alarms) const;
  /// The feeders that have been reported as tripped for events that the history lacks.
  std::vector<TripRecord> list_uncommitted_trips() const;
  std::map<EventId, std::shared_ptr<const TrackedEvent>> get_views();

 private:
  struct Deadlines {
    TimePoint first_report_at{};
    TimePoint final_report_at{};
  };

  /// Every tick visits each of these, so it holds all that the usual visit needs.
  struct PendingTarget {
    Deadlines deadlines;
    std::optional<TargetStatus> reported_status;
    /// Set when an outcome for the feeder arrives or the episodes change, until the next visit.
    bool may_have_outcome = true;
    /// Another controller has seen it open.
    bool is_relayed = false;
    /// It was shown closed after its command had ended, so a later opening has another cause.
    bool has_stayed_closed = false;
  };

  struct Event {
    TrackedEvent progress;
    /// Null while progress has changed since the last copy.
    std::shared_ptr<const TrackedEvent> view;
    /// The records from which entry was computed.
    std::vector<EventRecord> prefix;
    /// The targets of this event alone.
    PrefixEntry entry;
    /// The latest notice for each first feeder of a bitmap, of the event's present table.
    std::map<FeederId, EventNotice> notices;
    /// The targets that are not known to have tripped.
    std::map<ActuatorId, PendingTarget> pending;
    /// The outcomes of the commands that name this event.
    std::map<ActuatorId, TripOutcome> outcomes;
    std::set<ActuatorId> makeup_targets;
    /// The earliest deadline of any report of the loss, preferred or not.
    TimePoint first_report_limit = no_deadline;
    std::size_t repeat_count = 0;
    /// The least advanced status in pending, where no status at all is the least.
    std::optional<TargetStatus> lowest_status;
    /// Limits the visits of pending once every target has a status and the deadline has passed.
    RateLimit late_visits{TrackingParameters::late_visit_interval};
  };

  void synchronize_events(TimePoint now);
  Event& find_or_track(const EventRegistry::KnownEvent& known);
  PrefixEntry compute_targets(const EventPrefix& prefix) const;
  void update_entry(Event& event, const EventPrefix& prefix, TimePoint now);
  Deadlines get_deadlines(const TrackedEvent& event, TimePoint now) const;
  static void limit_first_reports(Event& event, TimePoint limit);
  void add_target(Event& event, ActuatorId actuator, const Deadlines& deadlines);

  // target_tracker_reports.cpp
  /// The event, and the others whose commands can have tripped its targets.
  std::vector<const Event*> list_siblings(const Event& event) const;
  /// Returns the targets that are newly known to be open, and are to be relayed.
  TripRelay update_targets(Event& event, TimePoint now);
  void report_status(Event& event, ActuatorId actuator, TargetStatus status, TimePoint now);
  void repeat_event(Event& event, TimePoint now);

  Context context_;
  const EventRegistry& registry_;
  std::map<EventId, Event> events_;
  UnappliedTables unapplied_tables_;
  std::vector<TargetReport> reports_;
  /// The rest of the latest repeats, which are spread over ticks because each is signed.
  std::deque<OutgoingMessage> repeats_;
  std::uint64_t registry_revision_ = 0;
  /// Some entry rests on bitmaps, so a new notice or table may change it.
  bool has_unknown_entry_ = false;
  bool is_busy_ = false;
  bool is_urgent_ = false;
};

}  // namespace ras
