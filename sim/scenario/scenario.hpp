#pragma once

// A scenario file; docs/reference/scenarios.md is the reference.

#include <filesystem>

#include "grid/import/case_import.hpp"
#include "grid/trippable_units.hpp"
#include "scheme/protocol/timing.hpp"
#include "sim/audit/audit.hpp"
#include "sim/physics/grid_generator.hpp"
#include "sim/scenario/step.hpp"

namespace ras::sim {

/// Defined in sim/scenario/commissioned_scheme.hpp.
struct CommissionedScheme;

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
  /// Null unless a deployment or a grid file replaces the generated grid.
  std::shared_ptr<const CommissionedScheme> scheme;
  UnitRegistration unit_registration;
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
  /// Whether the nodes are provisioned with every output blocked.
  bool is_monitor_only = false;

  /// False if the network lacks multicast at any time: nodes cannot change mode while they run.
  bool has_multicast_throughout() const;
  /// A detector's lowest link rate while the network lacks multicast; nullopt if it never does.
  std::optional<double> find_unicast_rate_mbit_s() const;
};

/// Throws InputError, naming the file, line and key. deployment, unless it is empty, replaces the
/// file's grid. Then path may be empty, for a scenario with no steps.
Scenario load_scenario(const std::filesystem::path& path,
                       const std::filesystem::path& deployment = {});
/// The same for the text that a file of this path would have.
Scenario parse_scenario(std::string_view text, const std::filesystem::path& path = "scenario");

/// Throws InputError if the directory contains the scenario's deployment, grid file or settings, or
/// is within its deployment.
void check_output_directory(const Scenario& scenario, const std::filesystem::path& directory);

/// Throws InputError if the step names a node, zone, contingency or feeder that does not exist.
void check_step_ids(const Step& step, const GridModel& grid, std::uint32_t controller_count);

}  // namespace ras::sim
