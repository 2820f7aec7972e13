#pragma once

#include "arming/outage_model.hpp"

namespace ras {

/// The triples in which two members are among the nearest to the third, by either of two measures:
/// how alike their flow changes are, or how few branches lie between their elements. Only a
/// contingency's partners, which are indexed by contingency, count as near it. In ascending order.
std::vector<ContingencySet> list_coupled_triples(
    const GridModel& model, const OutageModel& outages,
    const std::vector<std::vector<ContingencyId>>& partners, std::size_t thread_count);

}  // namespace ras
