#pragma once

#include "sim/runner/load_meter.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras::sim {

enum class ExitStatus : std::uint8_t {
  passed = 0,
  promise_violated = 1,
  invalid_input = 2,
  test_bed_failed = 3,
};

/// The test bed is at fault only if a measurement of the host accounts for every violation.
ExitStatus choose_exit_status(const AuditResult& audit, const LoadReport& load);

/// Starts the cluster, plays the scenario, stops every process and audits the records. Throws
/// InputError for invalid input, Interrupted, and any other exception if the test bed failed.
ExitStatus run_scenario(const Scenario& scenario, const std::filesystem::path& output_directory);

}  // namespace ras::sim
