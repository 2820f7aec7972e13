#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/power_flow.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

constexpr double interconnector_capacity_margin = 1.03;

// Governors that are not known get no credit for a prompt response: a hydro unit's output first
// moves the wrong way. journal/case-import.md has the comparison with a dynamic simulation.
constexpr double assumed_governor_time_constant_s = 15;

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
  model.buses.push_back({model.buses[model.generators[units.front()].bus].substation});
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

void convert_interconnectors(ImportedGrid& grid, const GridCase& source,
                             const CaseOverrides& overrides) {
  const auto row_count = std::ranges::find(source.generators, true, &Generator::is_interconnector) -
                         source.generators.begin();
  std::vector<std::uint32_t> rows = overrides.interconnector_rows;
  if (!rows.empty() && !source.generators.empty() && !source.generators.front().asset_key.empty()) {
    throw InputError(
        "--interconnector is {}, but must be a bus number and a machine ID, such as {}",
        rows.front(), source.generators.front().asset_key);
  }
  for (const std::string& key : overrides.interconnector_keys) {
    const auto unit = std::ranges::find_if(source.generators, [&](const Generator& item) {
      return !item.is_interconnector && !key.empty() && fold_name(item.asset_key) == fold_name(key);
    });
    if (unit == source.generators.end()) {
      throw InputError("--interconnector is '{}', which is no machine of the case", key);
    }
    rows.push_back(unit - source.generators.begin() + 1);
  }
  std::vector<std::string> items;
  for (const std::uint32_t row : rows) {
    if (row == 0 || row > row_count) {
      throw InputError("row {} cannot be an interconnector: mpc.gen has rows 1 to {}", row,
                       row_count);
    }
    grid.model.generators[row - 1].is_interconnector = true;
    items.push_back(source.describe_generator(row - 1));
  }
  add_itemized_note(grid.notes, "Changed: units become interconnectors, as requested", items);
}

void set_dynamics(ImportedGrid& grid, const GridCase& source, bool is_stressed) {
  FrequencyModel& frequency = grid.model.frequency;
  if (is_stressed) {
    frequency.droop_pu = stressed_droop_pu;
    frequency.load_damping_pu = stressed_load_damping_pu;
  } else {
    frequency.governor_fast_fraction = 0;
    frequency.governor_time_constant_s = assumed_governor_time_constant_s;
  }
  const double inertia_s = is_stressed ? stressed_inertia_constant_s : inertia_constant_s;
  for (std::size_t index = 0; index < source.machines.size(); ++index) {
    Generator& unit = grid.model.generators[index];
    const CaseMachine& machine = source.machines[index];
    const bool has_inertia = machine.is_synchronous && !unit.is_interconnector;
    unit.inertia_mw_s = has_inertia ? unit.capacity_mw * inertia_s : 0;
    if (!machine.is_synchronous || !machine.can_raise_output) {
      unit.governor_gain_mw_per_hz = 0;
    }
  }
  add_itemized_note(
      grid.notes, "Derived: the dynamics, which only a DYR file could give",
      {describe_frequency_limits(frequency),
       fmt::format("inertia constant {} s on PMAX, participation in proportion to PG", inertia_s),
       fmt::format(
           "droop {} pu, governor time constant {} s and fast fraction {}, load damping {} pu",
           frequency.droop_pu, frequency.governor_time_constant_s, frequency.governor_fast_fraction,
           frequency.load_damping_pu)});
}

}  // namespace

std::string describe_frequency_limits(const FrequencyModel& frequency) {
  return fmt::format("nominal frequency {} Hz, security limit {} Hz, under-frequency stages {} Hz",
                     frequency.nominal_hz, frequency.security_limit_hz,
                     fmt::join(frequency.underfrequency_stages_hz, ", "));
}

std::optional<std::uint32_t> derive_generation(ImportedGrid& grid, const GridCase& source,
                                               const ImportOptions& options) {
  convert_interconnectors(grid, source, options.overrides);
  const bool has_dynamics = !options.overrides.dynamics_file.empty();
  if (!has_dynamics) {
    set_dynamics(grid, source, options.is_stressed);
  }
  const double load_mw = compute_load_mw(grid.model);
  derive_dispatch(grid, source);
  const std::vector<std::uint32_t> units = list_units_by_output(grid.model);
  if (units.empty() || load_mw <= 0) {
    throw InputError("the main island needs load, and a generator in service with a positive PG");
  }
  if (has_dynamics) {
    derive_dynamics(grid, source, options.overrides);
  }
  if (options.is_stressed && units.size() > 1 && !options.omits_contingencies) {
    return merge_units(grid, units);
  }
  return std::nullopt;
}

}  // namespace ras
