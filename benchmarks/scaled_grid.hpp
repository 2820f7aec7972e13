#pragma once

#include "sim/physics/grid_generator.hpp"

namespace ras {

/// A multiple of the rated substations, zones and feeders, with the rated contingencies.
inline sim::GridSize scale_rated_size(std::uint32_t multiple) {
  const sim::GridSize rated;
  return {multiple * rated.substation_count, multiple * rated.zone_count,
          multiple * rated.feeder_count};
}

}  // namespace ras
