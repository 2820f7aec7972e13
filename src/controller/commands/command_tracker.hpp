#pragma once

#include "controller/commands/restoration_tracker.hpp"

namespace ras {

/// On the leader, follows each manual shed, restoration and functional test, and commits every
/// change of its outcome. Evidence that arrives late corrects an outcome, but `failed` is final.
class CommandTracker {
 public:
  CommandTracker(const ControllerContext& context, const EventRegistry& registry,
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

  const ControllerContext& context_;
  const FieldMonitor& field_monitor_;
  RestorationTracker restorations_;
  DetailsCache& details_cache_;
  RateLimit checks_{190ms};
};

/// command_failed and breaker_failed, for the recent commands whose alarm is not acknowledged.
void add_command_alarms(const ControllerContext& context, std::vector<Alarm>& alarms);

}  // namespace ras
