#pragma once

#include <set>

#include "arming/shed_order.hpp"

namespace ras {

struct ShedPlan {
  /// Less than this is rounding error.
  static constexpr double max_shortfall_mw = 1e-3;

  /// The feeders to add, in ascending order.
  std::vector<Rank> ranks;
  /// The added load in the linear program's optimum, before rounding to whole feeders.
  double optimum_mw = 0;
  /// The overloads and the deficit that remain in that optimum.
  double shortfall_mw = 0;
  /// The branches that determine the optimum.
  std::vector<std::uint32_t> binding_branches;

  bool has_shortfall() const { return shortfall_mw > max_shortfall_mw; }
};

struct ShedGoal {
  /// The load to add for the power balance.
  double deficit_mw = 0;
  /// An overload is left if relieving it costs more than this for each MW.
  double max_cost = 0;
  /// BusGroup::position times this is added to the cost.
  double nesting_weight = 0;
  /// If false, the search stops at the first shortfall and adds no feeder.
  bool accepts_shortfall = false;
  /// If not empty, only these zones shed.
  std::set<ZoneId> zones;
  /// If not null, replaces OutageModel::get_targets.
  const FlowVector* targets = nullptr;
};

/// Extends shed at the least cost until it covers the deficit and every branch is at its target.
ShedPlan optimize_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
                       ShedGoal goal, Shed& shed);

}  // namespace ras
