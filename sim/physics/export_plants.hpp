#pragma once

#include "grid/grid_model.hpp"

namespace ras::sim {

/// Equal units at a substation with no feeder, which export over three monitored circuits. The loss
/// of one circuit overloads the other two, and only the trip of a unit can relieve them.
struct GeneratedPlant {
  static constexpr std::uint32_t unit_count = 4;

  SubstationId substation = 0;
  UnitSet units;
  std::vector<std::uint32_t> circuits;
};

/// Adds no contingency, and registers no unit. The plant supplies a new, protected load at bus, so
/// that the other flows stay as they are.
GeneratedPlant add_export_plant(BusIndex bus, double unit_mw, GridModel& model);

/// Adds plants to a generated grid, each with the contingencies of its circuits. Of every three,
/// the first monitors two of its units, the second none, and the third has two behind a radial
/// line. A plant's outputs differ by up to 10%.
void add_export_plants(std::uint32_t count, double load_mw, GridModel& model);

}  // namespace ras::sim
