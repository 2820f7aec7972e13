#pragma once

#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// The known surplus, such as a manual shed, that the exact entry of each set of up to three events
/// leaves room for. limits.surplus_mw is the storm budget.
SurplusMargins compute_surplus_margins(const DraftTable& table, ShedLimits limits,
                                       std::size_t thread_count);

}  // namespace ras
