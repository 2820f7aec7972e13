#include "arming/estimation/separated_elements.hpp"

#include <algorithm>

#include "arming/estimation/operating_point.hpp"

namespace ras {
namespace {

/// The meters of a de-energized island read less than this share of its nominal load.
constexpr double min_energized_share = 0.02;

struct IslandPower {
  double nominal_load_mw = 0;
  double load_mw = 0;
  double supply_mw = 0;

  bool is_energized() const {
    return std::min(load_mw, supply_mw) > min_energized_share * nominal_load_mw;
  }
};

std::vector<IslandPower> sum_island_powers(const GridModel& model, const GridSnapshot& snapshot,
                                           const Islands& islands) {
  const auto get_positive_mw = [](const PointState& state) {
    return state.is_closed ? std::max(0.0F, state.mw) : 0;
  };
  std::vector<IslandPower> powers(islands.first_buses.size());
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    if (const Feeder& feeder = model.feeders[id]; !feeder.is_retired) {
      IslandPower& power = powers[islands.bus_islands[feeder.bus]];
      power.nominal_load_mw += std::max(0.0, feeder.load_mw);
      power.load_mw += get_positive_mw(snapshot.feeders[id]);
    }
  }
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    powers[islands.bus_islands[model.generators[index].bus]].supply_mw +=
        get_positive_mw(snapshot.generators[index]);
  }
  return powers;
}

std::pair<BusIndex, BusIndex> get_element_buses(const GridModel& model,
                                                const Contingency& contingency) {
  if (contingency.kind == ContingencyKind::line) {
    const Branch& branch = model.branches[contingency.element];
    return {branch.from_bus, branch.to_bus};
  }
  const BusIndex bus = model.generators[contingency.element].bus;
  return {bus, bus};
}

}  // namespace

SeparatedElements::SeparatedElements(const GridModel& model, const GridSnapshot& snapshot) {
  const Islands islands = find_snapshot_islands(model, snapshot);
  const std::vector<IslandPower> powers = sum_island_powers(model, snapshot, islands);
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    if (model.contingencies[id].is_retired) {
      continue;
    }
    const auto [from_bus, to_bus] = get_element_buses(model, model.contingencies[id]);
    const std::uint32_t from_island = islands.bus_islands[from_bus];
    const std::uint32_t to_island = islands.bus_islands[to_bus];
    if (from_island == 0 || to_island == 0) {
      continue;
    }
    if (powers[from_island].is_energized() || powers[to_island].is_energized()) {
      energized.push_back(id);
    }
  }
}

bool SeparatedElements::contains(ContingencyId id) const {
  return std::ranges::binary_search(energized, id);
}

}  // namespace ras
