#pragma once

#include <deque>

#include "controller/commands/command_parameters.hpp"
#include "controller/commands/endorser.hpp"
#include "controller/commands/order_batch.hpp"
#include "controller/commands/restoration_planner.hpp"

namespace ras {

/// Sends the committed orders to the field, and repeats each until telemetry shows its effect or
/// it expires. The leader starts at once; the followers join in for what is left, since they may
/// reach a substation that the leader cannot.
class OrderDispatcher {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus,
                            uses::Output, uses::ColdStart>;

  OrderDispatcher(const Context& context, const EventRegistry& registry,
                  const RestorationPlanner& restorations, DetailsCache& details_cache,
                  Endorser& endorser, raft::Node& raft)
      : context_(context),
        registry_(registry),
        restorations_(restorations),
        details_cache_(details_cache),
        endorser_(endorser),
        raft_(raft) {}

  /// Call when the command's entry is durable.
  void endorse_command(const LogCommand& command, TimePoint now);
  /// Makes the next advance send a new order without waiting for the repeat interval.
  void expedite();
  /// Call after a change of keys, since a queued order has signatures under the earlier ones.
  void discard_signatures();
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
  bool has_operated(ActuatorId actuator, TimePoint issued_at) const;
  /// The detectors that monitor a unit get its order one round before its substation does.
  void queue_unit_parts(const OrderBatch& batch, TimePoint now);
  void announce_manual_sheds(TimePoint now);
  void queue_close_orders(TimePoint now);
  /// Withdraws the unexpired close orders for feeders that are no longer to close.
  void queue_withdrawals(TimePoint now);
  void send_test_order(TimePoint now);
  /// Brings close_batches_ up to date, and endorses them.
  void update_close_batches(TimePoint now);
  /// Queues the batch's parts, narrowed to feeders, unless it lacks a majority's signatures.
  /// Returns whether it did.
  bool queue_batch(const OrderBatch& batch, std::vector<FeederId> feeders, TimePoint now);

  Context context_;
  const EventRegistry& registry_;
  /// The time of the first call of advance.
  TimePoint started_at_ = no_deadline;
  const RestorationPlanner& restorations_;
  DetailsCache& details_cache_;
  Endorser& endorser_;
  raft::Node& raft_;
  CloseBatches close_batches_;
  /// The state's revision and the active table that close_batches_ is for.
  std::pair<std::uint64_t, TableId> close_batch_inputs_;
  std::optional<PendingRead> read_;
  std::deque<OutgoingMessage> queue_;
  /// When each feeder was last ordered to close, until that order has expired.
  std::map<FeederId, TimePoint> close_orders_;
  /// By statement: when each recent order with units was first sent.
  std::map<Bytes, TimePoint> announced_orders_;
  RateLimit trip_rounds_{CommandParameters::trip_round_interval};
  RateLimit close_rounds_{CommandParameters::close_round_interval};
  RateLimit withdrawal_rounds_{CommandParameters::withdrawal_round_interval};
  bool is_expedited_ = false;
};

}  // namespace ras
