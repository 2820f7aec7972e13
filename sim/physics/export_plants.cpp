#include "sim/physics/export_plants.hpp"

#include <fmt/core.h>

#include <span>

#include "grid/scheme_design.hpp"

namespace ras::sim {
namespace {

constexpr int circuit_count = 3;
/// Two circuits carry the plant without one of its units, and not with all of them.
constexpr double circuit_rating_share = 0.42;
/// The output of each unit of the three kinds of plant, as a share of the load. On a grid of
/// 1,000 MW the second is beyond half of the headroom, so its lines shed feeders too.
constexpr std::array unit_shares = {0.02, 0.05, 0.015};

/// Their mean is 1.
constexpr std::array<double, GeneratedPlant::unit_count> output_factors = {0.95, 0.97, 1.03, 1.05};

/// Moves the first two units to a new bus, behind an unrated line, and monitors that line.
void add_radial_line(const GeneratedPlant& plant, GridModel& model) {
  const auto far_bus = static_cast<BusIndex>(model.buses.size());
  model.buses.push_back({.substation = plant.substation});
  const BusIndex near_bus = model.generators[get_generator_index(plant.units[0])].bus;
  for (const UnitId unit : std::span(plant.units).first(2)) {
    model.generators[get_generator_index(unit)].bus = far_bus;
  }
  model.branches.push_back({.from_bus = far_bus, .to_bus = near_bus, .reactance_pu = 0.01});
  add_contingency(model, ContingencyKind::line, model.branches.size() - 1);
}

}  // namespace

GeneratedPlant add_export_plant(BusIndex bus, double unit_mw, GridModel& model) {
  const double output_mw = GeneratedPlant::unit_count * unit_mw;
  const ZoneId zone = model.substations[model.buses[bus].substation].zone;
  GeneratedPlant plant{static_cast<SubstationId>(model.substations.size())};
  const std::string name = fmt::format("Plant {}", plant.substation);
  const auto plant_bus = static_cast<BusIndex>(model.buses.size());
  model.substations.push_back({.name = name, .zone = zone});
  model.buses.push_back({.substation = plant.substation});
  model.feeders.push_back(
      {.name = name + " town", .bus = bus, .load_mw = output_mw, .is_protected = true});
  for (std::uint32_t index = 0; index < GeneratedPlant::unit_count; ++index) {
    plant.units.push_back(UnitId(model.generators.size()));
    model.generators.push_back({.bus = plant_bus,
                                .output_mw = unit_mw,
                                .capacity_mw = 1.2 * unit_mw,
                                .participation = unit_mw,
                                .inertia_mw_s = 5 * unit_mw});
  }
  for (int circuit = 0; circuit < circuit_count; ++circuit) {
    plant.circuits.push_back(model.branches.size());
    model.branches.push_back({.from_bus = plant_bus,
                              .to_bus = bus,
                              .reactance_pu = 0.05,
                              .emergency_rating_mw = circuit_rating_share * output_mw});
  }
  return plant;
}

void add_export_plants(std::uint32_t count, double load_mw, GridModel& model) {
  // The large units are on the backbone, which can carry what replaces a tripped unit.
  const std::vector<Generator> large_units(model.generators.begin(), model.generators.begin() + 4);
  for (std::uint32_t index = 0; index < count; ++index) {
    const std::size_t kind = index % unit_shares.size();
    const GeneratedPlant plant = add_export_plant(large_units[index % large_units.size()].bus,
                                                  unit_shares.at(kind) * load_mw, model);
    // The first unit is the cheapest whatever the meters' errors, and the second can replace it.
    for (std::size_t position = 0; position < plant.units.size(); ++position) {
      model.generators[get_generator_index(plant.units[position])].output_mw *=
          output_factors.at(position);
    }
    for (const std::uint32_t circuit : plant.circuits) {
      add_contingency(model, ContingencyKind::line, circuit);
    }
    if (kind == 0) {
      for (const UnitId unit : std::span(plant.units).first(2)) {
        add_contingency(model, ContingencyKind::generator, get_generator_index(unit));
      }
    } else if (kind == 2) {
      add_radial_line(plant, model);
    }
  }
}

}  // namespace ras::sim
