#pragma once

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// The triples in which a pair's terms shed more than max_miscounted_mw of the feeders that a later
/// loss of supply counts on, in ascending order. pairs must include every amended pair.
std::vector<ContingencySet> list_miscounted_triples(const DraftTable& table,
                                                    std::span<const ContingencyId> participants,
                                                    std::span<const ContingencySet> pairs,
                                                    double max_miscounted_mw,
                                                    std::size_t thread_count);

}  // namespace ras
