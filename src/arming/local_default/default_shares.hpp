#pragma once

#include "arming/local_default/load_range.hpp"

namespace ras {

/// A local default with shares and no quotas. levels runs from light to peak load, and the tables
/// are the live ones for its two ends.
LocalDefault plan_default_shares(const GridModel& model, const Settings& settings,
                                 const RadialLines& radial_lines,
                                 std::span<const StudiedLoad> levels, const ComputedTable& light,
                                 const ComputedTable& peak);

}  // namespace ras
