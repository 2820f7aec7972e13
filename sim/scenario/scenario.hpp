#pragma once

// A scenario file; docs/reference/scenarios.md is the reference.

#include <filesystem>

#include "grid/import/case_import.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/audit/audit.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/scenario/step.hpp"

namespace ras::sim {

struct Scenario {
  std::filesystem::path path;
  Duration duration{};
  std::uint64_t seed = 1;

  GridSize grid_size;
  double load_drift_percent_per_s = 0.2;
  bool is_pickup_dispatched = true;
  /// A MATPOWER or PSS/E case that replaces the generated grid.
  std::optional<std::filesystem::path> case_path;
  /// False imports the case as an operator would.
  bool is_case_stressed = true;
  CaseOverrides case_overrides;
  /// "FILE:LINE" of the [grid] table, for errors.
  std::string grid_location;

  std::uint32_t controller_count = 5;
  double telemetry_per_s = 60'000;
  double telemetry_skew = 0;
  timing::Settings timing;

  NetworkSettings network;
  Expectations expectations;
  /// In order of at_s, then of appearance in the file.
  std::vector<Step> steps;

  /// Set if further steps, of any kind, may arrive while the cluster runs.
  bool is_interactive = false;

  /// False if the network lacks multicast at any time: nodes cannot change mode while they run.
  bool has_multicast_throughout() const;
  /// The lowest substation_link_mbit_s while the network lacks multicast; nullopt if it never does.
  std::optional<double> find_unicast_rate_mbit_s() const;
};

/// Throws InputError, naming the file, line and key.
Scenario load_scenario(const std::filesystem::path& path);
/// The same for the text that a file of this path would have.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path = "scenario");

/// Throws InputError if the step names a node, zone, contingency or feeder that does not exist.
void check_step_ids(const Step& step, const GridModel& grid, std::uint32_t controller_count);

}  // namespace ras::sim
