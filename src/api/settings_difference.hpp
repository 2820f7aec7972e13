#pragma once

#include "api/request.hpp"

namespace ras::api {

/// [{"field", "index", "before", "after"}]. index is null for a scalar. For a set of feeders it is
/// the feeder, and before and after say whether it is a member.
Json list_settings_changes(const Settings& before, const Settings& after);

/// The single entries and zones that differ between two tables of one grid.
Json compare_single_entries(const GridModel& grid, const ComputedTable& before,
                            const ComputedTable& after);

}  // namespace ras::api
