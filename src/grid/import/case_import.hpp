#pragma once

// Import of a MATPOWER or PSS/E case. docs/reference/grids.md describes each derivation.

#include <filesystem>

#include "grid/grid_model.hpp"

namespace ras {

/// What an operator adds to a case, or asks to have changed in it.
struct CaseOverrides {
  static constexpr double min_nominal_hz = 10;
  static constexpr double max_nominal_hz = 100;

  /// Absent for the value of the case, or 50 if it has none.
  std::optional<double> nominal_hz;
  /// Rows of mpc.gen, from 1, that become interconnectors.
  std::vector<std::uint32_t> interconnector_rows;
  /// Gives each branch that the case loads above 95% a margin.
  bool raises_ratings = false;
  /// The asset keys of the machines of a RAW case that become interconnectors.
  std::vector<std::string> interconnector_keys;
  /// Of a RAW file and its DYR file, as a name that iconv knows.
  std::string encoding = "UTF-8";
  /// The register that assigns buses to substations and zones, or empty.
  std::string substations_file;
  /// The DYR file of a RAW case, or empty.
  std::string dynamics_file;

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
  /// Of overrides.substations_file.
  std::string csv_encoding = "UTF-8";
};

struct ImportedGrid {
  GridModel model;
  /// Each kind of item that was changed, derived or ignored. Further lines list the items.
  std::vector<std::string> notes;
  /// Whether the case has no zones, so that the model's are a partition of its topology.
  bool has_derived_zones = false;
};

/// A file with the extension .raw is read as PSS/E's, and any other as MATPOWER's. Throws
/// InputError naming the file and line.
ImportedGrid import_case(const std::filesystem::path& path, const ImportOptions& options);

}  // namespace ras
