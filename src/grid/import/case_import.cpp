#include "grid/import/case_import.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/grid_file.hpp"
#include "grid/import/case_derivation.hpp"
#include "grid/import/matpower_case.hpp"
#include "grid/import/psse/psse_record.hpp"
#include "grid/import/psse/raw_case.hpp"
#include "grid/import/substation_register.hpp"
#include "grid/islands.hpp"
#include "grid/power_flow.hpp"

namespace ras {
namespace {

/// The reactance of a bus coupler: negligible, but large enough for an accurate factorization.
constexpr double min_reactance_pu = 1e-6;
constexpr std::uint32_t max_feeder_count = 1'000'000;

void copy_equipment(ImportedGrid& grid, const GridCase& source) {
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

void copy_ac_data(ImportedGrid& grid, const GridCase& source, bool is_stressed) {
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

/// Whether the line both takes power from an AC island and delivers power to it.
bool is_embedded(const GridCase& source, std::span<const std::uint32_t> terminals,
                 const Islands& islands) {
  return std::ranges::any_of(terminals, [&](std::uint32_t first) {
    return std::ranges::any_of(terminals, [&](std::uint32_t second) {
      const Generator& one = source.generators[first];
      const Generator& other = source.generators[second];
      return first != second && islands.bus_islands[one.bus] == islands.bus_islands[other.bus] &&
             (terminals.size() == 2 || one.output_mw * other.output_mw <= 0);
    });
  });
}

void find_embedded_dc_lines(ImportedGrid& grid, const GridCase& source) {
  const Islands islands = find_islands(grid.model, Topology(grid.model).branches);
  std::vector<std::string> items;
  for (const std::vector<std::uint32_t>& terminals : source.dc_lines) {
    std::vector<std::string_view> names;
    names.reserve(terminals.size());
    for (const std::uint32_t terminal : terminals) {
      names.push_back(source.buses[source.generators[terminal].bus].name);
    }
    if (is_embedded(source, terminals, islands)) {
      std::ranges::copy(terminals, std::back_inserter(grid.model.embedded_dc_terminals));
      items.push_back(fmt::to_string(fmt::join(names, " - ")));
    }
  }
  add_itemized_note(grid.notes, "Warning: DC lines within one AC island cannot be contingencies",
                    items);
}

ImportedGrid derive_grid(const GridCase& source, const ImportOptions& options) {
  if (options.feeder_count > max_feeder_count) {
    throw InputError("{} feeders are requested, but the limit is {}", options.feeder_count,
                     max_feeder_count);
  }
  if (std::ranges::none_of(source.loads, [](const CaseLoad& load) { return load.load_mw > 0; })) {
    throw InputError("no bus has a positive load");
  }
  ImportedGrid grid{.notes = source.notes};
  copy_equipment(grid, source);
  copy_ac_data(grid, source, options.is_stressed);
  scale_frequencies(grid.model.frequency,
                    options.overrides.nominal_hz.value_or(
                        source.nominal_hz.value_or(FrequencyModel{}.nominal_hz)));
  if (source.nominal_hz && source.nominal_hz != grid.model.frequency.nominal_hz) {
    grid.notes.push_back(
        fmt::format("Changed: the nominal frequency of {} Hz becomes {}, as requested.",
                    *source.nominal_hz, grid.model.frequency.nominal_hz));
  }
  derive_substations(grid, source, options);
  find_embedded_dc_lines(grid, source);
  derive_feeders(grid, source, options);
  derive_ratings(grid, source, derive_generation(grid, source, options), options);
  if (!options.omits_contingencies) {
    derive_contingencies(grid, options);
  }
  validate_grid(grid.model);
  return grid;
}

GridCase read_case(const std::filesystem::path& path, const CaseOverrides& overrides) {
  const std::string extension = fold_name(path.extension().string());
  if (extension == ".raw") {
    return parse_raw_case(read_psse_file(path, overrides.encoding), path.string());
  }
  if (!overrides.dynamics_file.empty()) {
    throw InputError("{}: --dynamics needs a RAW case, whose machine IDs it refers to",
                     path.string());
  }
  if (extension == ".sav" || extension == ".rawx" || extension == ".dyr") {
    throw InputError("{}: a PSS/E case must be a RAW file of version 32 to 35, named *.raw",
                     path.string());
  }
  return parse_matpower_case(read_file(path), path.string());
}

}  // namespace

ImportedGrid import_case(const std::filesystem::path& path, const ImportOptions& options) {
  GridCase source = read_case(path, options.overrides);
  if (!options.overrides.substations_file.empty()) {
    apply_substation_register(options.overrides.substations_file, options.csv_encoding, source);
  }
  try {
    return derive_grid(source, options);
  } catch (const InputError& error) {
    throw InputError("{}: {}", path.string(), error.what());
  }
}

}  // namespace ras
