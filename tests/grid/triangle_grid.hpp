#pragma once

#include "grid/grid_model.hpp"

namespace ras {

/// Buses 0, 1 and 2 form a triangle of equal branches, and bus 3 hangs from bus 2. Generators at
/// buses 0 and 1 share any imbalance 3 to 1. Buses 2 and 3 have the load.
inline GridModel make_triangle_grid() {
  return {.zones = {{"zone"}},
          .substations = {{"west", 0}, {"east", 0}},
          .buses = {{0}, {0}, {1}, {1}},
          .branches = {{0, 1, 0.1, 0, 100},
                       {0, 2, 0.1, 0, 100},
                       {1, 2, 0.1, 0, 100},
                       {2, 3, 0.1, 0, 0}},
          .generators = {{0, 90, 300, 3, 1500}, {1, 0, 100, 1, 500}},
          .feeders = {{"town", 2, 60, false, 0}, {"mill", 3, 30, true, std::nullopt}},
          .contingencies = {{"line", ContingencyKind::line, 1, 0},
                            {"unit", ContingencyKind::generator, 0, 0}},
          .detector_sites = {0}};
}

}  // namespace ras
