#pragma once

#include "grid/grid_model.hpp"

namespace ras::sim {

/// Adds an area of 270 MW that its tie's loss turns into an island. It has six substations in the
/// last zone, and imports import_share of its load from near_bus, where an infeed supplies that.
/// Its contingencies are the tie, two of its three units, and the two circuits to its last two
/// substations, of which one cannot carry their load.
void add_radial_area(BusIndex near_bus, double import_share, GridModel& model);

}  // namespace ras::sim
