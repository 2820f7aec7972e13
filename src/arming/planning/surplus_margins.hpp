#pragma once

#include "arming/analysis/excess_search.hpp"
#include "arming/optimization/draft_table.hpp"
#include "arming/optimization/shed_limits.hpp"

namespace ras {

/// The known surplus, such as a manual shed, that the exact entry of each set of up to three events
/// leaves room for. limits.surplus_mw is the storm budget. The triples get no margin if
/// the work that proof has left does not suffice.
SurplusMargins compute_surplus_margins(const DraftTable& table, ShedLimits limits,
                                       const ExcessProof& proof, std::size_t thread_count);

}  // namespace ras
