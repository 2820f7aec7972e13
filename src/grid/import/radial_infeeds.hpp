#pragma once

#include <set>

#include "grid/power_flow.hpp"

namespace ras {

/// Those of the branches that are the only connection of a part that supplies the main island. A
/// single unit's own transformer is left out: its trip is that unit's contingency.
std::set<std::uint32_t> find_radial_infeeds(const GridModel& model,
                                            std::span<const double> branch_flow_mw,
                                            std::span<const std::uint32_t> branches);

}  // namespace ras
