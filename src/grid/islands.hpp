#pragma once

#include <vector>

#include "grid/grid_model.hpp"

namespace ras {

/// Connected components, numbered from 0 in descending order of bus count.
struct Islands {
  std::vector<std::uint32_t> bus_islands;
  /// The lowest bus of each island.
  std::vector<BusIndex> first_buses;
};

Islands find_islands(const GridModel& model, const std::vector<bool>& is_branch_in_service);
/// By substation: the island whose frequency its meter reads, which is the largest among its buses.
std::vector<std::uint32_t> list_substation_islands(const GridModel& model, const Islands& islands);

}  // namespace ras
