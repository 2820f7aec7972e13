#include "sim/physics/radial_area.hpp"

#include <fmt/core.h>

#include <array>

#include "grid/scheme_design.hpp"

namespace ras::sim {
namespace {

constexpr std::uint32_t area_substation_count = 6;
constexpr std::uint32_t area_feeders_per_substation = 9;
constexpr double area_feeder_mw = 5;
constexpr double area_substation_mw = area_feeders_per_substation * area_feeder_mw;
/// Of the area's own supply. The first two units are monitored.
constexpr std::array area_unit_shares = {0.2, 0.15, 0.65};
constexpr double area_reactance_pu = 0.02;

void add_area_substation(GridModel& model) {
  const auto substation = static_cast<SubstationId>(model.substations.size());
  const auto bus = static_cast<BusIndex>(model.buses.size());
  model.substations.push_back({.name = fmt::format("Area {}", substation),
                               .zone = static_cast<ZoneId>(model.zones.size() - 1)});
  model.buses.push_back({.substation = substation});
  for (std::uint32_t index = 0; index < area_feeders_per_substation; ++index) {
    Feeder feeder{fmt::format("F{}", model.feeders.size()), bus, area_feeder_mw};
    if (index < model.frequency.underfrequency_stages_hz.size()) {
      feeder.underfrequency_stage = index;
    }
    model.feeders.push_back(std::move(feeder));
  }
}

}  // namespace

void add_radial_area(BusIndex near_bus, double import_share, GridModel& model) {
  constexpr double load_mw = area_substation_count * area_substation_mw;
  const auto hub = static_cast<BusIndex>(model.buses.size());
  for (std::uint32_t index = 0; index < area_substation_count; ++index) {
    add_area_substation(model);
  }
  const auto add_line = [&](BusIndex from_bus, BusIndex to_bus, double rating_mw = 0) {
    model.branches.push_back({.from_bus = from_bus,
                              .to_bus = to_bus,
                              .reactance_pu = area_reactance_pu,
                              .emergency_rating_mw = rating_mw});
    return static_cast<std::uint32_t>(model.branches.size() - 1);
  };
  add_contingency(model, ContingencyKind::line, add_line(near_bus, hub));
  model.generators.push_back(
      {.bus = near_bus, .output_mw = import_share * load_mw, .capacity_mw = load_mw});
  for (std::uint32_t index = 0; index < area_unit_shares.size(); ++index) {
    const double output_mw = area_unit_shares.at(index) * (1 - import_share) * load_mw;
    const double capacity_mw = 1.4 * output_mw;
    model.generators.push_back({.bus = hub + index,
                                .output_mw = output_mw,
                                .capacity_mw = capacity_mw,
                                .participation = capacity_mw,
                                .inertia_mw_s = 5 * capacity_mw});
    add_line(hub, hub + index + 1);
    if (index < 2) {
      add_contingency(model, ContingencyKind::generator, model.generators.size() - 1);
    }
  }
  for (int circuit = 0; circuit < 2; ++circuit) {
    add_contingency(model, ContingencyKind::line, add_line(hub, hub + 4, 1.8 * area_substation_mw));
  }
  add_line(hub + 4, hub + 5);
}

}  // namespace ras::sim
