#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "common/errors.hpp"
#include "grid/case_derivation.hpp"
#include "grid/power_flow.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

constexpr double inertia_constant_s = 4;
constexpr double interconnector_capacity_margin = 1.03;

// A stressed case is a weak system, such as one with much inverter-based generation.
constexpr double stressed_inertia_constant_s = 2;
constexpr double stressed_droop_pu = 1;
constexpr double stressed_load_damping_pu = 0.5;
/// The angle across each terminal of the interconnector. It is far above any angle between buses,
/// so each terminal delivers its own share and no power loops through them.
constexpr double terminal_angle_rad = 1000;

double compute_load_mw(const GridModel& model) {
  const std::vector<double> load_mw = get_nominal_loads(model);
  return std::reduce(load_mw.begin(), load_mw.end());
}

/// Makes the setpoints of each island match its load: the DC model has no losses.
void balance_dispatch(ImportedGrid& grid) {
  GridModel& model = grid.model;
  const PowerFlow power_flow(model, Topology(model));
  const FlowSolution solution =
      power_flow.solve(get_nominal_loads(model), get_nominal_setpoints(model));
  for (std::size_t index = 0; index < model.generators.size(); ++index) {
    Generator& unit = model.generators[index];
    if (unit.is_in_service) {
      unit.output_mw = solution.generator_output_mw[index];
      unit.capacity_mw = std::max(unit.capacity_mw, unit.output_mw);
    }
  }
  double unsupplied_mw = 0;
  for (Feeder& feeder : model.feeders) {
    unsupplied_mw += power_flow.is_energized(feeder.bus) ? 0 : std::exchange(feeder.load_mw, 0);
  }
  if (power_flow.get_island_count() > 1) {
    grid.notes.push_back(
        fmt::format("The case has {} islands: dropped {:.1f} MW of load that has no generator.",
                    power_flow.get_island_count(), unsupplied_mw));
  }
}

/// The participating units of the main island, largest output first.
std::vector<std::uint32_t> list_units_by_output(const GridModel& model) {
  const PowerFlow power_flow(model, Topology(model));
  std::vector<std::uint32_t> units;
  for (std::uint32_t index = 0; index < model.generators.size(); ++index) {
    const Generator& unit = model.generators[index];
    if (unit.is_in_service && unit.participation > 0 && power_flow.get_island(unit.bus) == 0) {
      units.push_back(index);
    }
  }
  std::ranges::stable_sort(units, std::greater{},
                           [&](std::uint32_t unit) { return model.generators[unit].output_mw; });
  return units;
}

Generator make_interconnector(BusIndex bus, double import_mw) {
  return {.bus = bus,
          .output_mw = import_mw,
          .capacity_mw = interconnector_capacity_margin * std::abs(import_mw),
          .is_interconnector = true};
}

/// Replaces the largest units with the terminals of one interconnector, until its loss needs a
/// large shed. The base flows stay as they were.
std::uint32_t merge_units(ImportedGrid& grid, std::span<const std::uint32_t> units) {
  GridModel& model = grid.model;
  const auto hub = static_cast<BusIndex>(model.buses.size());
  model.buses.push_back(model.buses[model.generators[units.front()].bus]);
  double import_mw = 0;
  std::size_t merged_count = 0;
  while (merged_count < units.size() / 2 && import_mw < compute_large_loss_mw(model)) {
    Generator& unit = model.generators[units[merged_count++]];
    unit.is_in_service = false;
    import_mw += unit.output_mw;
    model.branches.push_back(
        {hub, unit.bus, terminal_angle_rad * model.base_mva / std::max(unit.output_mw, 1.0)});
  }
  model.generators.push_back(make_interconnector(hub, import_mw));
  grid.notes.push_back(fmt::format(
      "Stress: replaced the {} largest units with the terminals of a {:.0f} MW interconnector.",
      merged_count, import_mw));
  return static_cast<std::uint32_t>(model.generators.size() - 1);
}

}  // namespace

std::optional<std::uint32_t> derive_generation(ImportedGrid& grid, const ImportOptions& options) {
  const bool is_stressed = options.is_stressed;
  GridModel& model = grid.model;
  if (is_stressed) {
    model.frequency.droop_pu = stressed_droop_pu;
    model.frequency.load_damping_pu = stressed_load_damping_pu;
  }
  for (Generator& unit : model.generators) {
    if (!unit.is_interconnector) {
      unit.participation = std::max(unit.output_mw, 0.0);
      unit.inertia_mw_s =
          unit.capacity_mw * (is_stressed ? stressed_inertia_constant_s : inertia_constant_s);
    }
  }
  const std::vector<std::uint32_t> units = list_units_by_output(model);
  if (units.empty() || compute_load_mw(model) <= 0) {
    throw InputError("the main island needs load, and a generator in service with a positive PG");
  }
  balance_dispatch(grid);
  if (units.size() < 2 || options.omits_contingencies) {
    return std::nullopt;
  }
  if (is_stressed) {
    return merge_units(grid, units);
  }
  Generator& largest = model.generators[units.front()];
  largest = make_interconnector(largest.bus, largest.output_mw);
  grid.notes.push_back(fmt::format(
      "Treated the largest unit, row {} of mpc.gen, as an interconnector.", units.front() + 1));
  return units.front();
}

}  // namespace ras
