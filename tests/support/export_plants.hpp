#pragma once

#include "grid/trippable_units.hpp"
#include "sim/physics/export_plants.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {

/// A plant whose units are registered, and whose contingencies are all at detector site 0.
struct ExportPlant : sim::GeneratedPlant {
  static constexpr double unit_mw = 30;

  std::vector<ContingencyId> lines;
  /// The loss of units[0].
  ContingencyId own_loss = 0;
};

inline ExportPlant add_export_plant(BusIndex bus, GridModel& model) {
  ExportPlant plant{sim::add_export_plant(bus, ExportPlant::unit_mw, model)};
  const auto add_contingency = [&](ContingencyKind kind, std::uint32_t element) {
    const std::string name = model.substations[plant.substation].name;
    model.contingencies.push_back({.name = name + " " + std::to_string(model.contingencies.size()),
                                   .kind = kind,
                                   .element = element});
    return static_cast<ContingencyId>(model.contingencies.size() - 1);
  };
  for (const UnitId unit : plant.units) {
    model.trippable_units.push_back({unit});
  }
  for (const std::uint32_t circuit : plant.circuits) {
    plant.lines.push_back(add_contingency(ContingencyKind::line, circuit));
  }
  plant.own_loss = add_contingency(ContingencyKind::generator, get_generator_index(plant.units[0]));
  model.max_generation_trip_mw = 3000;
  return plant;
}

}  // namespace ras
