#pragma once

#include "arming/optimization/single_planner.hpp"

namespace ras {

/// The sets that secure the contingency at the lowest cost, and a few alternatives. It is empty if
/// feeders alone are much cheaper. The search also starts from previous_sets. Threads may search
/// for different contingencies at once.
std::vector<UnitSet> search_unit_sets(SinglePlanner& planner, const DraftTable& table,
                                      const ShedLimits& limits, ContingencyId id,
                                      std::span<const UnitSet> previous_sets);

}  // namespace ras
