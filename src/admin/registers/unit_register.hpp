#pragma once

#include "grid/grid_model.hpp"

namespace ras {

/// For a command's argument: a generator's ID or asset key, or the name of a substation that has
/// one registered unit. Text that could be several needs the prefix "id:", "asset:" or "name:".
/// Throws InputError.
UnitId resolve_unit_argument(const GridModel& grid, std::string_view text);

}  // namespace ras
