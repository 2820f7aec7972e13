#pragma once

#include <deque>

#include "controller/commands/restoration_planner.hpp"

namespace ras {

/// Sends the committed orders to the field, and repeats each until telemetry shows its effect or
/// it expires. The leader starts at once; the followers join in for what is left, since they may
/// reach a substation that the leader cannot.
class OrderDispatcher {
 public:
  OrderDispatcher(const ControllerContext& context, const EventRegistry& registry,
                  const RestorationPlanner& restorations, raft::Node& raft)
      : context_(context), registry_(registry), restorations_(restorations), raft_(raft) {}

  /// Makes the next advance send a new order without waiting for the repeat interval.
  void expedite();
  void advance(TimePoint now);
  bool is_busy() const { return is_expedited_ || !queue_.empty(); }

 private:
  struct PendingRead {
    raft::ReadId id = 0;
    TimePoint requested_at{};
  };

  /// Whether this controller leads, or a quorum has just confirmed that its state is current.
  /// Otherwise it asks for that, since it can have missed an inhibit.
  bool confirm_current_state(TimePoint now);
  bool has_started(TimePoint issued_at, Duration follower_delay, TimePoint now) const;
  void queue_trip_orders(TimePoint now);
  void queue_close_orders(TimePoint now);
  /// Withdraws the unexpired close orders for feeders that are no longer to close.
  void queue_withdrawals(TimePoint now);
  void send_test_order(TimePoint now);
  /// Queues a copy of the order for each substation, with that substation's feeders. A close
  /// order needs its restoration.
  void queue_by_substation(const BreakerOrder& order, std::span<const FeederId> feeders,
                           const FieldCommand* restoration = nullptr);

  const ControllerContext& context_;
  const EventRegistry& registry_;
  const RestorationPlanner& restorations_;
  raft::Node& raft_;
  std::optional<PendingRead> read_;
  std::deque<OutgoingMessage> queue_;
  /// When each feeder was last ordered to close, until that order has expired.
  std::map<FeederId, TimePoint> close_orders_;
  RateLimit trip_rounds_{250ms};
  RateLimit close_rounds_{250ms};
  RateLimit withdrawal_rounds_{100ms};
  bool is_expedited_ = false;
};

}  // namespace ras
