#pragma once

#include "controller/commands/restoration_planner.hpp"

namespace ras {

/// On the leader, derives the outcome of each restoration from the breakers' positions.
///
/// A feeder is reported as failed, and a restoration as ended, only once every close order for it
/// has expired. No order follows that report; see standing_restorations.hpp.
class RestorationTracker {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::ColdStart>;

  RestorationTracker(const Context& context, const EventRegistry& registry,
                     const RestorationPlanner& planner)
      : context_(context), registry_(registry), planner_(planner) {}

  /// Call several times a second while the restoration is in progress.
  CommandOutcome assess_restoration(const OperatorAction& action, TimePoint now);
  /// Call while this controller does not lead: another one can be giving orders.
  void discard_order_times() { ordered_at_.clear(); }

 private:
  struct Assessment;

  /// Returns whether the feeder has closed, and adds it to the assessment if so.
  bool add_closed_feeder(const FieldCommand& command, FeederId feeder, TimePoint now,
                         Assessment& assessment) const;
  void add_open_feeder(const FieldCommand& command, FeederId feeder, TimePoint now,
                       Assessment& assessment);
  void set_state(const OperatorAction& action, TimePoint now, Assessment& assessment) const;

  Context context_;
  const EventRegistry& registry_;
  const RestorationPlanner& planner_;
  /// By command in progress and feeder: the latest time at which a close order can have been sent.
  std::map<std::uint64_t, std::map<FeederId, TimePoint>> ordered_at_;
};

}  // namespace ras
