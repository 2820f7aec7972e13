#pragma once

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// The triples of participants in which two members are among the nearest to the third, by either
/// of two measures: how alike their flow changes are, or how few branches lie between their
/// elements. The result is in ascending order.
std::vector<ContingencySet> list_close_triples(const GridModel& model, const OutageModel& outages,
                                               const std::vector<ContingencyId>& participants,
                                               std::size_t thread_count);

/// The triples of the largest losses of supply that need a shed for the balance. Such a triple can
/// shed feeders that none of its pairs does.
std::vector<ContingencySet> list_supply_triples(const CommonSection& common,
                                                std::vector<ContingencyId> participants);

/// The triples within the named groups, in ascending order.
std::vector<ContingencySet> list_named_triples(const GridModel& model);

}  // namespace ras
