#pragma once

// Import of a MATPOWER case. docs/grids.md describes each derivation.

#include <filesystem>

#include "grid/grid_model.hpp"

namespace ras {

struct ImportOptions {
  /// Raised to the number of load buses, if there are more; 0 requests that number.
  std::uint32_t feeder_count = 6000;
  /// Lowered to the number of eligible elements, if there are fewer.
  std::uint32_t contingency_count = 300;
  /// Used only if the case has a single zone.
  std::uint32_t zone_count = 40;
  /// For the test bed: turns the case, which is usually secure with no scheme, into one that needs
  /// shedding. Never set it for a real grid.
  bool is_stressed = false;
  /// The caller adds the contingencies, so none is derived and no unit becomes an interconnector.
  bool omits_contingencies = false;
};

struct ImportedGrid {
  GridModel model;
  /// One sentence for each departure from the case or from the options.
  std::vector<std::string> notes;
};

/// Throws InputError naming the file and line.
ImportedGrid import_matpower_case(const std::filesystem::path& path, const ImportOptions& options);

}  // namespace ras
