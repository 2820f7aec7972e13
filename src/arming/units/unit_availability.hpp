#pragma once

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/settings.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// Below this output a unit is not worth a trip.
inline constexpr double min_unit_output_mw = 0.1;

/// Whether a command to the registered unit would remove a known output from the main island.
bool is_unit_available(const GridModel& model, const GridSnapshot& snapshot,
                       const Settings& settings, const PowerFlow& power_flow, UnitId id);
/// The registered units that are available if they are in the main island.
UnitSet list_usable_units(const GridModel& model, const GridSnapshot& snapshot,
                          const Settings& settings);
/// max_generation_trip_mw, less what the storm in progress has tripped.
double compute_free_cap_mw(const GridModel& model, const GridSnapshot& snapshot);

}  // namespace ras
