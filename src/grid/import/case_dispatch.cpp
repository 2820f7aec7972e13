#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "grid/ac/ac_power_flow.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/islands.hpp"

namespace ras {
namespace {

/// Shares of an island's load. A surplus of generation up to max_loss_share is taken for the losses
/// of a solved case, and a deficit up to max_slack_share for what its reference unit makes up.
constexpr double max_loss_share = 0.06;
constexpr double max_slack_share = 0.005;

bool is_dispatchable(const Generator& unit) {
  return unit.is_in_service && !unit.is_interconnector;
}

void set_participations(GridModel& model) {
  for (Generator& unit : model.generators) {
    unit.participation = unit.is_interconnector ? 0 : std::max(unit.output_mw, 0.0);
  }
}

struct IslandBalance {
  double load_mw = 0;
  double generation_mw = 0;
  std::vector<std::uint32_t> units;
};

/// Moves every unit by the same fraction of the way to its limit, so that none reaches it first.
void redispatch_island(ImportedGrid& grid, const GridCase& source, const IslandBalance& island) {
  const double deficit_mw = island.load_mw - island.generation_mw;
  const auto get_room_mw = [&](std::uint32_t index) {
    const Generator& unit = source.generators[index];
    return deficit_mw > 0 ? unit.capacity_mw - unit.output_mw
                          : std::min(source.machines[index].min_output_mw - unit.output_mw, 0.0);
  };
  double room_mw = 0;
  for (const std::uint32_t index : island.units) {
    room_mw += get_room_mw(index);
  }
  const double fraction = room_mw == 0 ? 0 : std::min(deficit_mw / room_mw, 1.0);
  std::vector<std::string> items;
  for (const std::uint32_t index : island.units) {
    if (const double change_mw = fraction * get_room_mw(index); change_mw != 0) {
      double& output_mw = grid.model.generators[index].output_mw;
      items.push_back(fmt::format("{}: {:.1f} MW becomes {:.1f}", source.describe_generator(index),
                                  output_mw, output_mw + change_mw));
      output_mw += change_mw;
    }
  }
  add_itemized_note(grid.notes,
                    fmt::format("Changed: PG adds up to {:.1f} MW for {:.1f} MW of load, so each "
                                "unit moves {:.1f}% of the way to its {}",
                                island.generation_mw, island.load_mw, 100 * fraction,
                                deficit_mw > 0 ? "PMAX" : "PMIN"),
                    items);
}

void redispatch_unbalanced_islands(ImportedGrid& grid, const GridCase& source) {
  const GridModel& model = grid.model;
  const Islands islands = find_islands(model, Topology(model).branches);
  std::vector<IslandBalance> balances(islands.first_buses.size());
  for (const Feeder& feeder : model.feeders) {
    balances[islands.bus_islands[feeder.bus]].load_mw += feeder.load_mw;
  }
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const Generator& unit = model.generators[index];
    IslandBalance& balance = balances[islands.bus_islands[unit.bus]];
    balance.generation_mw += unit.is_in_service ? unit.output_mw : 0;
    if (is_dispatchable(unit)) {
      balance.units.push_back(index);
    }
  }
  for (const IslandBalance& island : balances) {
    if (island.generation_mw < (1 - max_slack_share) * island.load_mw ||
        island.generation_mw > (1 + max_loss_share) * island.load_mw) {
      redispatch_island(grid, source, island);
    }
  }
}

/// The PG of a case's reference unit is a result of its power flow, and is often stored stale.
void solve_reference_unit(ImportedGrid& grid, const GridCase& source) {
  GridModel& model = grid.model;
  const Topology topology(model);
  const auto solution = AcPowerFlow(model).solve(
      {model, topology, get_nominal_loads(model), get_nominal_setpoints(model)});
  if (!solution) {
    grid.notes.emplace_back(
        "Warning: the case has no AC solution within its reactive limits. In such a state, only "
        "the DC model vouches for a table.");
    return;
  }
  double generation_mw = 0;
  for (const Generator& unit : model.generators) {
    generation_mw += unit.is_in_service ? unit.output_mw : 0;
  }
  const auto reference = std::ranges::find_if(model.generators, [&](const Generator& unit) {
    return is_dispatchable(unit) && source.buses[unit.bus].is_reference &&
           solution->voltages_pu[unit.bus] != 0.0;
  });
  if (reference == model.generators.end() || std::abs(solution->slack_mw) < 0.05 ||
      std::abs(solution->slack_mw) > max_slack_share * generation_mw) {
    return;
  }
  if (const double output_mw = reference->output_mw + solution->slack_mw;
      output_mw > 0 && output_mw <= reference->capacity_mw) {
    grid.notes.push_back(fmt::format(
        "Changed: the reference unit, {}, generates {:.1f} MW in the AC solution, not {:.1f}.",
        source.describe_generator(reference - model.generators.begin()), output_mw,
        std::exchange(reference->output_mw, output_mw)));
  }
}

/// Makes the setpoints of each island match its load: the DC model has no losses.
void remove_losses(ImportedGrid& grid) {
  GridModel& model = grid.model;
  const PowerFlow power_flow(model, Topology(model));
  const FlowSolution solution =
      power_flow.solve(get_nominal_loads(model), get_nominal_setpoints(model));
  double change_mw = 0;
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    if (Generator& unit = model.generators[index]; unit.is_in_service) {
      change_mw += solution.generator_output_mw[index] - unit.output_mw;
      unit.output_mw = solution.generator_output_mw[index];
    }
  }
  if (std::abs(change_mw) >= 0.05) {
    grid.notes.push_back(
        fmt::format("Changed: the units' outputs by {:+.1f} MW in all, in proportion to PG, since "
                    "the DC model has no losses.",
                    change_mw));
  }
  std::vector<std::string> items;
  for (Feeder& feeder : model.feeders) {
    if (!power_flow.is_energized(feeder.bus)) {
      items.push_back(fmt::format("{}: {:.1f} MW", feeder.name, std::exchange(feeder.load_mw, 0)));
    }
  }
  add_itemized_note(grid.notes, "Ignored: load on an island with no generator", items);
}

}  // namespace

void derive_dispatch(ImportedGrid& grid, const GridCase& source) {
  GridModel& model = grid.model;
  redispatch_unbalanced_islands(grid, source);
  set_participations(model);
  if (model.ac) {
    solve_reference_unit(grid, source);
    set_participations(model);
  }
  remove_losses(grid);
  std::vector<std::string> items;
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    Generator& unit = model.generators[index];
    if (unit.output_mw > unit.capacity_mw + 1e-6) {
      items.push_back(fmt::format("{}: {:.1f} MW becomes {:.1f}", source.describe_generator(index),
                                  unit.capacity_mw, unit.output_mw));
    }
    unit.capacity_mw = std::max(unit.capacity_mw, unit.output_mw);
  }
  add_itemized_note(grid.notes, "Changed: PMAX, which is too low to supply the load", items);
}

}  // namespace ras
