#pragma once

#include <set>

#include "arming/optimization/shed_order.hpp"
#include "arming/types/ac_corrections.hpp"

namespace ras {

struct ShedPlan {
  /// Less than this is rounding error.
  static constexpr double max_shortfall_mw = 1e-3;

  /// The feeders to add, in ascending order.
  std::vector<Rank> ranks;
  /// The added load in the linear program's optimum, before rounding to whole feeders.
  double optimum_mw = 0;
  /// The load of the feeders that were added for branches, beyond the deficit.
  double relief_mw = 0;
  /// About the part of the optimum that takes branches from their limits to their targets.
  double gap_cost_mw = 0;
  /// The overloads that remain in that optimum.
  double shortfall_mw = 0;
  /// The branches that determine the optimum.
  std::vector<std::uint32_t> binding_branches;
  /// The share of each gap between limit and target that a single's plan has aimed for.
  float gap_scale = 1;

  bool has_shortfall() const { return shortfall_mw > max_shortfall_mw; }
};

/// A target leaves room for further events. Where no shed reaches it, this fraction of the limit is
/// enough. The rest is for the rounding to whole feeders.
inline constexpr float last_resort_target = 0.9995F;

struct ShedGoal {
  /// The load to add for the power balance.
  double deficit_mw = 0;
  /// An overload is left if relieving it costs more than this for each MW.
  double max_cost = 0;
  /// BusGroup::position times this is added to the cost.
  double nesting_weight = 0;
  /// If false, the search stops at the first shortfall, and adds no feeder for branches.
  bool accepts_shortfall = false;
  /// If not empty, only these zones shed.
  std::set<ZoneId> zones;
  /// If not null, replaces OutageModel::get_targets.
  const FlowVector* targets = nullptr;
  /// Bounds on the added load: all of it, and ShedPlan::relief_mw.
  double max_added_mw = std::numeric_limits<double>::infinity();
  double max_relief_mw = std::numeric_limits<double>::infinity();
  /// Further rows, which are treated as those of branches.
  std::span<const ShedRequirement> requirements;
};

/// Extends shed at the least cost until it covers the deficit and every branch is at its target.
/// Beyond the deficit, it adds only feeders that relieve a branch by ShedOrder::min_relief.
ShedPlan optimize_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                       ShedGoal goal, Shed& shed);

}  // namespace ras
