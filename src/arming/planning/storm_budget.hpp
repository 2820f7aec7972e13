#pragma once

#include "arming/analysis/excess_search.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// Fills the inputs of the storm rule in common, which is the finished table's section.
/// safe_surplus_mw is for the measured frequency, and at most that of limits.
void add_storm_budget(const DraftTable& table, ShedLimits limits, double safe_surplus_mw,
                      const ExcessProof& proof, std::size_t thread_count, CommonSection& common);

}  // namespace ras
