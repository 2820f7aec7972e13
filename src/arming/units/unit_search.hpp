#pragma once

#include "arming/planning/single_planner.hpp"

namespace ras {

/// The sets that secure the contingency at the lowest cost, and a few alternatives. There are none
/// if feeders alone are much cheaper. The search starts from previous_sets, and retains those that
/// it cannot judge: all of them if it finds none, and otherwise those with an unavailable unit.
/// Threads may search for different contingencies at once.
std::vector<UnitSet> search_unit_sets(SinglePlanner& planner, const DraftTable& table,
                                      const ShedLimits& limits, ContingencyId id,
                                      std::span<const UnitSet> previous_sets);

/// At most one set that secures the line, in a fraction of that time. The line must be able to trip
/// units.
std::vector<UnitSet> search_first_unit_set(SinglePlanner& planner, const DraftTable& table,
                                           const ShedLimits& limits, ContingencyId id);

}  // namespace ras
