#pragma once

#include "arming/optimization/shed_optimizer.hpp"

namespace ras {

/// What a trimmed shed must still achieve.
struct TrimGoal {
  const FlowVector& targets;
  double min_load_mw = 0;
  std::span<const ShedRequirement> requirements;
  /// A smaller saving is not worth a change of the entry.
  double min_saving_mw = 0;
};

/// Removes the least useful of plan.ranks from plan and shed, as far as every branch stays at its
/// target. The shed must secure the outage, and still does afterwards. plan.binding_branches are
/// the first guess of the branches that need it, and are updated.
void trim_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
               const TrimGoal& goal, ShedPlan& plan, Shed& shed);

/// What the members achieve of a requirement, beyond what it requires.
double compute_slack_mw(const ShedOrder& order, const ShedRequirement& requirement,
                        const RankSet& members);

}  // namespace ras
