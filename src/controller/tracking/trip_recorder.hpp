#pragma once

#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Gets events and confirmed trips into the log, and acknowledges them once they are committed.
///
/// Every controller hears the confirmations. The leader proposes them in batches; a follower
/// forwards what stays uncommitted, in case the sender cannot reach the leader. Nothing here is
/// durable, because the senders repeat until they are acknowledged.
class TripRecorder {
 public:
  TripRecorder(const ControllerContext& context, const EventRegistry& registry)
      : context_(context), registry_(registry) {}

  /// The sender must own everything that the confirmation names.
  void add_confirmation(NodeId sender, const Confirmation& confirmation, TimePoint now);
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
  Acknowledgement make_acknowledgement(const Confirmation& confirmation) const;
  /// Also appends its event unless that is stored, since an uncommitted ID is not unique.
  void append_trip(RecordTrips& batch, const TripRecord& trip) const;
  void collect_events(RecordTrips& batch, TimePoint now);
  void collect_trips(RecordTrips& batch, TimePoint now);
  bool may_submit(TimePoint received_at, TimePoint now) const;

  const ControllerContext& context_;
  const EventRegistry& registry_;
  std::multimap<NodeId, Waiting> waiting_;
  std::map<EventId, EventSubmission> event_submissions_;
  RateLimit batches_{25ms};
  bool is_busy_ = false;
};

}  // namespace ras
