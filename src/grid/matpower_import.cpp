#include "grid/matpower_import.hpp"

#include <algorithm>
#include <cmath>

#include "common/errors.hpp"
#include "common/files.hpp"
#include "grid/case_derivation.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

/// The reactance of a bus coupler: negligible, but large enough for an accurate factorization.
constexpr double min_reactance_pu = 1e-6;
constexpr std::uint32_t max_feeder_count = 1'000'000;

void copy_equipment(ImportedGrid& grid, const MatpowerCase& source) {
  grid.model.base_mva = source.base_mva;
  grid.model.generators = source.generators;
  grid.model.branches = source.branches;
  std::size_t coupler_count = 0;
  for (Branch& branch : grid.model.branches) {
    if (std::abs(branch.reactance_pu) < min_reactance_pu) {
      branch.reactance_pu = min_reactance_pu;
      ++coupler_count;
    }
  }
  if (coupler_count > 0) {
    grid.notes.push_back(
        fmt::format("Gave {} branches with no reactance {} pu.", coupler_count, min_reactance_pu));
  }
}

ImportedGrid derive_grid(const MatpowerCase& source, const ImportOptions& options) {
  if (options.feeder_count > max_feeder_count) {
    throw InputError("{} feeders are requested, but the limit is {}", options.feeder_count,
                     max_feeder_count);
  }
  if (std::ranges::none_of(source.buses, [](const MatpowerBus& bus) { return bus.load_mw > 0; })) {
    throw InputError("no row of mpc.bus has a positive PD");
  }
  ImportedGrid grid;
  copy_equipment(grid, source);
  derive_substations(grid, source, options.zone_count);
  derive_feeders(grid, source, options);
  derive_ratings(grid, derive_generation(grid, options), options.is_stressed);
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
