#pragma once

#include "arming/optimization/shed_limits.hpp"
#include "arming/optimization/shed_order.hpp"

namespace ras {

/// Completes a section that has its storm budget with what the entry rule of format level 1 needs
/// for surpluses and for losses above the table's value. limits are those of a quiet grid.
void add_signed_balance(const GridModel& model, const Settings& settings, const ShedOrder& order,
                        const BalanceConstraint& balance, const ShedLimits& limits,
                        CommonSection& common);

/// Lets each line of list_radial_supplies shed for the loss that its report states, and puts the
/// supplies that an open one would connect behind it. Call it after add_signed_balance.
void add_radial_excesses(const GridModel& model, const GridSnapshot& snapshot,
                         const Settings& settings, const Topology& topology, const ShedOrder& order,
                         CommonSection& common);

}  // namespace ras
