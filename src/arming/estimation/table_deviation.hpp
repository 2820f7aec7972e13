#pragma once

#include <optional>
#include <span>

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/table_details.hpp"

namespace ras {

/// Describes how the grid differs from the state that a table was computed for, if it differs by
/// more than the table's margins allow for. table_age runs from the table's snapshot. episode has
/// the contingencies that the table has already acted on: their elements are expected to be out,
/// and open feeders and the response of the generators are no deviation.
std::optional<std::string> describe_deviation(const GridModel& model, const TableDetails& table,
                                              Duration table_age, const GridSnapshot& grid,
                                              std::span<const ContingencyId> episode = {});

}  // namespace ras
