#pragma once

#include "grid/trippable_units.hpp"
#include "sim/physics/grid_generator.hpp"

namespace ras {

/// Units at a substation of their own, which export over three monitored circuits. The loss of one
/// circuit overloads the other two, and no feeder can relieve them.
struct ExportPlant {
  static constexpr std::uint32_t unit_count = 4;
  static constexpr double unit_mw = 30;

  SubstationId substation = 0;
  UnitSet units;
  std::vector<ContingencyId> lines;
  /// The loss of units[0].
  ContingencyId own_loss = 0;
};

/// The plant takes over load at bus, so that the other flows stay as they are.
inline ExportPlant add_export_plant(BusIndex bus, GridModel& model) {
  constexpr double output_mw = ExportPlant::unit_count * ExportPlant::unit_mw;
  const ZoneId zone = model.substations[model.buses[bus].substation].zone;
  ExportPlant plant{static_cast<SubstationId>(model.substations.size())};
  const std::string name = "Plant " + std::to_string(plant.substation);
  const auto plant_bus = static_cast<BusIndex>(model.buses.size());
  model.substations.push_back({.name = name, .zone = zone});
  model.buses.push_back({.substation = plant.substation});
  model.feeders.push_back(
      {.name = name + " town", .bus = bus, .load_mw = output_mw, .is_protected = true});
  for (std::uint32_t index = 0; index < ExportPlant::unit_count; ++index) {
    plant.units.push_back(UnitId(model.generators.size()));
    model.generators.push_back({.bus = plant_bus,
                                .output_mw = ExportPlant::unit_mw,
                                .capacity_mw = 1.2 * ExportPlant::unit_mw,
                                .participation = ExportPlant::unit_mw,
                                .inertia_mw_s = 5 * ExportPlant::unit_mw});
    model.trippable_units.push_back({plant.units.back()});
  }
  const auto add_contingency = [&](ContingencyKind kind, std::size_t element) {
    model.contingencies.push_back({.name = name + " " + std::to_string(model.contingencies.size()),
                                   .kind = kind,
                                   .element = static_cast<std::uint32_t>(element)});
    return static_cast<ContingencyId>(model.contingencies.size() - 1);
  };
  for (int circuit = 0; circuit < 3; ++circuit) {
    plant.lines.push_back(add_contingency(ContingencyKind::line, model.branches.size()));
    model.branches.push_back({.from_bus = plant_bus,
                              .to_bus = bus,
                              .reactance_pu = 0.05,
                              .emergency_rating_mw = 0.42 * output_mw});
  }
  plant.own_loss = add_contingency(ContingencyKind::generator, get_generator_index(plant.units[0]));
  model.max_generation_trip_mw = 3000;
  return plant;
}

}  // namespace ras
