#pragma once

// The loss of an export raises the frequency, and no shed can prevent that.

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct ShedLimits;

bool is_exporting(const GridModel& model, const TableDetails& details, ContingencyId contingency);

/// The sets of up to max_size contingencies in which a lost export and the table's entry together
/// exceed the safe surplus. A triple is checked only if the sum of its pairs suggests that.
std::vector<ContingencySet> list_overfrequency_cases(const ComputedTable& computed,
                                                     const ShedLimits& limits,
                                                     std::size_t max_size);

}  // namespace ras
