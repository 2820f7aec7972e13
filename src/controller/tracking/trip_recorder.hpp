#pragma once

#include "controller/tracking/event_registry.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "controller/tracking/uncommitted_records.hpp"

namespace ras {

/// Gets events, trips and statements into the log, and acknowledges them once they are committed.
///
/// Every controller hears the confirmations. The leader proposes them in batches; a follower
/// forwards what stays uncommitted, in case the sender cannot reach the leader. Nothing here is
/// durable, because the senders repeat until they are acknowledged.
class TripRecorder {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus,
                            uses::Clock, uses::Output>;

  TripRecorder(const Context& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  /// The sender must own everything that the confirmation names.
  void add_confirmation(NodeId sender, const Confirmation& confirmation, TimePoint now);
  /// The report of a detector's notice, which it may not live to confirm.
  void add_report(NodeId detector, const EventRecord& report, TimePoint now);
  /// Proposes a follower's batch under this controller's event IDs and records. The registry must
  /// have been given its events.
  void propose_forwarded(RecordTrips forwarded, TimePoint now);
  /// Call after committed entries have been applied.
  void acknowledge_committed();
  /// Call when the leader changes: what was submitted may be lost.
  void restart_submissions();
  void advance(TimePoint now);
  /// Whether a batch is waiting to be proposed.
  bool is_busy() const { return is_busy_; }

 private:
  struct Waiting {
    Confirmation confirmation;
    TimePoint received_at{};
    RateLimit submissions;
    bool was_submitted = false;
  };

  struct EventSubmission {
    EventRecord record;
    RateLimit submissions;
  };

  /// The part of the confirmation that is committed.
  Acknowledgement make_acknowledgement(NodeId sender, const Confirmation& confirmation) const;
  /// Those that the history lacks; none below format level 1.
  std::vector<NodeStatement> list_new_statements(NodeId sender,
                                                 const Confirmation& confirmation) const;
  void add_waiting(NodeId sender, const Confirmation& confirmation, TimePoint now);
  /// Appends the event unless it is stored, since an uncommitted ID is not unique.
  void append_unstored_event(RecordTrips& batch, const EventId& event) const;
  // On the leader, these skip a record that is in its log already.
  void append_statement(RecordTrips& batch, NodeStatement stated);
  void append_trip(RecordTrips& batch, const TripRecord& trip);
  void collect_events(RecordTrips& batch, TimePoint now);
  void collect_trips(RecordTrips& batch, TimePoint now);
  bool may_submit(TimePoint received_at, TimePoint now) const;

  Context context_;
  const EventRegistry& registry_;
  std::multimap<NodeId, Waiting> waiting_;
  std::map<EventId, EventSubmission> event_submissions_;
  UncommittedRecords uncommitted_;
  RateLimit batches_{TrackingParameters::batch_interval};
  /// Only for the full batches that a follower forwards.
  RateLimit forwarded_batches_{TrackingParameters::forwarded_batches_interval};
  bool is_busy_ = false;
};

}  // namespace ras
