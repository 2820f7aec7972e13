#pragma once

#include "arming/optimization/shed_limits.hpp"
#include "arming/optimization/shed_order.hpp"

namespace ras {

/// Completes a section that has its storm budget with what the entry rule of format level 1 needs
/// for surpluses and for losses above the table's value. limits are those of a quiet grid.
void add_signed_balance(const GridModel& model, const Settings& settings, const ShedOrder& order,
                        const BalanceConstraint& balance, const ShedLimits& limits,
                        CommonSection& common);

}  // namespace ras
