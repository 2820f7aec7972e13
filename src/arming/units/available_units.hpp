#pragma once

#include "arming/optimization/balance_constraint.hpp"
#include "arming/optimization/shed_order.hpp"

namespace ras {

/// The registered units that a table may rely on: closed, generating, measured, not inhibited, at a
/// substation that acts on a live table, and in the main island. A radial line that one is behind
/// must supply that island. If
/// considered_units is not null, the others are left out too.
UnitTrips make_unit_trips(const GridModel& model, const GridSnapshot& snapshot,
                          const Settings& settings, const PowerFlow& power_flow,
                          const FlowSolution& solution, const BalanceConstraint& balance,
                          const UnitSet* considered_units, std::size_t thread_count);

/// Fills CommonSection::units and the cap, with the same indices as in trips.
void add_armed_units(const UnitTrips& trips, const ShedOrder& order, CommonSection& common);
/// Leaves only the units that a contingency trips.
void remove_unused_units(CommonSection& common);

}  // namespace ras
