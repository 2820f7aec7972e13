#pragma once

#include "arming/analysis/excess_search.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"
#include "arming/types/compute_options.hpp"

namespace ras {

/// Fills the inputs of the storm rule in common, which is the finished table's section.
/// safe_surplus_mw is for the measured frequency, and at most that of limits.
void add_storm_budget(const DraftTable& table, const ShedLimits& limits, double safe_surplus_mw,
                      ExcessProof proof, const ComputeOptions& options, CommonSection& common);

}  // namespace ras
