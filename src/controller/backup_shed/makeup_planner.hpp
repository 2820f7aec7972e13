#pragma once

// Runs the replacement loop and the relief loop, and commits their orders.
//
// An order takes effect only if no other was committed since its plan, and neither loop plans while
// the other's order is pending. So each plan has counted every earlier order.

#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/backup_shed/relief_loop.hpp"
#include "controller/backup_shed/replacement_loop.hpp"
#include "controller/estimation/branch_flows.hpp"

namespace ras {

class MakeupPlanner {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Consensus, uses::Output>;

  MakeupPlanner(const Context& context, const EventRegistry& registry, DetailsCache& details_cache);

  void adopt_model();
  void advance(TimePoint now);
  void handle_result(const ComputationResult& result, TimePoint now);
  /// Whether an order that the state does not show yet can still take effect.
  bool has_pending_order(TimePoint now) const;
  /// Null unless an overload remains that the relief loop may not relieve. Followers plan it too.
  const std::shared_ptr<const ReliefProposal>& get_proposal() const { return proposal_; }
  void add_alarms(std::vector<Alarm>& alarms) const;

 private:
  /// Returns whether it has started a plan.
  bool check_replacement(TimePoint now);
  void check_relief(TimePoint now);
  /// Returns false if the frequency is not measured yet.
  bool start_plan(std::function<LoopPlan(const GridModel&, const PlanInputs&)> plan, TimePoint now);
  void propose_action(LoopAction action, std::vector<CommitMakeup> verdicts, TimePoint now);
  void propose_verdict(CommitMakeup verdict, TimePoint previous_order_at) const;
  /// Clears the alarm of every other episode than that of kept_event, which may be null, and
  /// returns its surplus to the tables.
  void release_deferred_load(const EventPointer& kept_event, TimePoint detected_before) const;
  /// Whether a feeder of a live order has yet to open; with a cause, of such an order.
  bool has_unexecuted_order(std::optional<TripCause> cause, TimePoint now) const;
  TimePoint get_latest_order_time() const;

  Context context_;
  const EventRegistry& registry_;
  DetailsCache& details_cache_;
  InfeedMeter infeed_meter_;
  BranchFlows branch_flows_;
  /// Under two slow ticks, so that a tick's jitter does not skip a check.
  RateLimit checks_{timing::arrival_bound + 5ms};
  /// A need that has not changed is planned for again at these rates, as the grid changes.
  RateLimit replacement_reviews_{BackupShedParameters::replacement_review_interval};
  RateLimit relief_reviews_{BackupShedParameters::relief_review_interval};
  double planned_missing_mw_ = 0;
  std::shared_ptr<const ReliefProposal> proposal_;

  // Of the latest plan.
  TimePoint planned_at_{};
  TimePoint previous_order_at_{};
  std::uint64_t planned_revision_ = 0;
  float min_frequency_hz_ = 0;
  bool is_computing_ = false;
  bool is_planning_relief_ = false;

  /// The time of the latest committed event or order, and how long it took to commit. The next
  /// order lives that much longer.
  TimePoint last_proposed_at_{};
  Duration commit_time_{};
  /// Of the latest order that this controller has proposed.
  TimePoint order_issued_at_{};
  TimePoint order_expires_at_{};
};

}  // namespace ras
