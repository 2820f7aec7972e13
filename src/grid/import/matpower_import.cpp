#include "grid/import/matpower_import.hpp"

#include <algorithm>
#include <cmath>

#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/islands.hpp"
#include "grid/power_flow.hpp"

namespace ras {
namespace {

/// The reactance of a bus coupler: negligible, but large enough for an accurate factorization.
constexpr double min_reactance_pu = 1e-6;
constexpr std::uint32_t max_feeder_count = 1'000'000;

void copy_equipment(ImportedGrid& grid, const MatpowerCase& source) {
  grid.model.base_mva = source.base_mva;
  grid.model.generators = source.generators;
  grid.model.branches = source.branches;
  std::vector<std::string> couplers;
  for (std::size_t index = 0; index < source.branches.size(); ++index) {
    if (std::abs(source.branches[index].reactance_pu) < min_reactance_pu) {
      grid.model.branches[index].reactance_pu = min_reactance_pu;
      couplers.push_back(source.describe_branch(index));
    }
  }
  add_itemized_note(grid.notes,
                    fmt::format("Changed: branches with no reactance get {} pu", min_reactance_pu),
                    couplers);
}

bool has_ac_data(const AcData& data) {
  const auto can_regulate = [](const AcGenerator& unit) {
    return unit.voltage_pu > 0 && unit.max_mvar > unit.min_mvar;
  };
  return std::ranges::any_of(data.generators, can_regulate);
}

void copy_ac_data(ImportedGrid& grid, const MatpowerCase& source, bool is_stressed) {
  if (is_stressed) {
    grid.notes.emplace_back("Stress: ignored the AC data, so ratings count as MW.");
  } else if (has_ac_data(source.ac)) {
    grid.model.ac = std::make_shared<AcData>(source.ac);
    grid.notes.push_back(fmt::format("Derived: a contingency must leave each bus at {} pu or more.",
                                     source.ac.min_voltage_pu));
  } else {
    grid.notes.emplace_back(
        "Ignored: the AC data, since no unit can regulate a voltage. Ratings count as MW.");
  }
}

void scale_frequencies(FrequencyModel& frequency, double nominal_hz) {
  const auto scale = [&](double& value_hz) {
    value_hz = std::round(1000 * value_hz * nominal_hz / frequency.nominal_hz) / 1000;
  };
  scale(frequency.security_limit_hz);
  std::ranges::for_each(frequency.underfrequency_stages_hz, scale);
  frequency.nominal_hz = nominal_hz;
}

void find_embedded_dc_lines(ImportedGrid& grid, const MatpowerCase& source) {
  const Islands islands = find_islands(grid.model, Topology(grid.model).branches);
  std::vector<std::string> items;
  for (std::uint32_t index =
           std::ranges::count(source.generators, false, &Generator::is_interconnector);
       index < source.generators.size(); index += 2) {
    const BusIndex from_bus = source.generators[index].bus;
    const BusIndex to_bus = source.generators[index + 1].bus;
    if (islands.bus_islands[from_bus] == islands.bus_islands[to_bus]) {
      grid.model.embedded_dc_terminals.insert(grid.model.embedded_dc_terminals.end(),
                                              {index, index + 1});
      items.push_back(
          fmt::format("{} - {}", source.buses[from_bus].name, source.buses[to_bus].name));
    }
  }
  add_itemized_note(grid.notes, "Warning: DC lines within one AC island cannot be contingencies",
                    items);
}

ImportedGrid derive_grid(const MatpowerCase& source, const ImportOptions& options) {
  if (options.feeder_count > max_feeder_count) {
    throw InputError("{} feeders are requested, but the limit is {}", options.feeder_count,
                     max_feeder_count);
  }
  if (std::ranges::none_of(source.buses, [](const MatpowerBus& bus) { return bus.load_mw > 0; })) {
    throw InputError("no row of mpc.bus has a positive PD");
  }
  ImportedGrid grid{.notes = source.notes};
  copy_equipment(grid, source);
  copy_ac_data(grid, source, options.is_stressed);
  scale_frequencies(grid.model.frequency, options.overrides.nominal_hz);
  derive_substations(grid, source, options.zone_count);
  find_embedded_dc_lines(grid, source);
  derive_feeders(grid, source, options);
  derive_ratings(grid, source, derive_generation(grid, source, options), options);
  if (!options.omits_contingencies) {
    derive_contingencies(grid, options);
  }
  validate_grid(grid.model);
  return grid;
}

}  // namespace

ImportedGrid import_matpower_case(const std::filesystem::path& path, const ImportOptions& options) {
  const MatpowerCase source = parse_matpower_case(read_file(path), path.string());
  try {
    return derive_grid(source, options);
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

}  // namespace ras
