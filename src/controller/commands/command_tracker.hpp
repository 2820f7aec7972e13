#pragma once

#include "controller/commands/command_parameters.hpp"
#include "controller/commands/restoration_tracker.hpp"

namespace ras {

/// On the leader, follows each manual shed, restoration and functional test, and commits every
/// change of its outcome. Evidence that arrives late corrects an outcome, but `failed` is final.
class CommandTracker {
 public:
  using Context =
      ContextOf<uses::State, uses::Estimator, uses::Consensus, uses::Output, uses::ColdStart>;

  CommandTracker(const Context& context, const EventRegistry& registry,
                 const FieldMonitor& field_monitor, const RestorationPlanner& restorations,
                 DetailsCache& details_cache)
      : context_(context),
        field_monitor_(field_monitor),
        restorations_(context, registry, restorations),
        details_cache_(details_cache) {}

  /// See MakeupPlanner::has_pending_order.
  void advance(bool has_pending_order, TimePoint now);

 private:
  CommandOutcome assess_manual_shed(const std::shared_ptr<const OperatorAction>& action,
                                    TimePoint now) const;
  CommandOutcome assess_functional_test(const OperatorAction& action, TimePoint now) const;

  Context context_;
  const FieldMonitor& field_monitor_;
  RestorationTracker restorations_;
  DetailsCache& details_cache_;
  RateLimit checks_{CommandParameters::outcome_check_interval};
};

/// command_failed and breaker_failed, for the recent commands whose alarm is not acknowledged.
void add_command_alarms(const StateContext& context, std::vector<Alarm>& alarms);

}  // namespace ras
