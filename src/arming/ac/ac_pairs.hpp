#pragma once

#include <map>

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

std::vector<ContingencySet> select_verified_pairs(const TableDetails& details,
                                                  std::vector<ContingencySet> pairs);

/// Solves the pairs' entries by AC power flow, on the table's own state.
std::map<ContingencySet, AcResult> find_failed_pairs(const GridModel& model,
                                                     const ComputedTable& computed,
                                                     std::span<const ContingencySet> pairs,
                                                     std::size_t thread_count);

}  // namespace ras
