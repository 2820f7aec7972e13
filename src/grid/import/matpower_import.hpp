#pragma once

// Import of a MATPOWER case. docs/reference/grids.md describes each derivation.

#include <filesystem>

#include "grid/grid_model.hpp"

namespace ras {

/// What an operator adds to a case, or asks to have changed in it.
struct CaseOverrides {
  static constexpr double min_nominal_hz = 10;
  static constexpr double max_nominal_hz = 100;

  double nominal_hz = 50;
  /// Rows of mpc.gen, from 1, that become interconnectors.
  std::vector<std::uint32_t> interconnector_rows;
  /// Gives each branch that the case loads above 95% a margin.
  bool raises_ratings = false;

  bool operator==(const CaseOverrides&) const = default;
};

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
  /// The caller adds the contingencies, so none is derived.
  bool omits_contingencies = false;
  CaseOverrides overrides;
};

struct ImportedGrid {
  GridModel model;
  /// Each kind of item that was changed, derived or ignored. Further lines list the items.
  std::vector<std::string> notes;
  /// Whether the case has no zones, so that the model's are a partition of its topology.
  bool has_derived_zones = false;
};

/// Throws InputError naming the file and line.
ImportedGrid import_matpower_case(const std::filesystem::path& path, const ImportOptions& options);

}  // namespace ras
