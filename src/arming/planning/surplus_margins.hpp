#pragma once

#include "arming/analysis/excess_search.hpp"

namespace ras {

/// The known surplus, such as a manual shed, that the exact entry of each set of up to three events
/// leaves room for. The surplus of bound is the storm budget. Once the work that proof has left has
/// run out, the other triples get the margin that their bound proves.
SurplusMargins compute_surplus_margins(const ExcessBound& bound, const ExcessProof& proof,
                                       std::size_t thread_count);

}  // namespace ras
