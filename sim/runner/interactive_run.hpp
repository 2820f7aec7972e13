#pragma once

#include "sim/scenario/scenario.hpp"

namespace ras::sim {

/// `ras-sim up`: keeps the scenario's cluster running until SIGINT, SIGTERM or SIGHUP, and runs the
/// steps that send_step passes to it. The scenario's own steps and duration are not used.
void run_interactively(Scenario scenario, const std::filesystem::path& output_directory);

/// `ras-sim step`: runs one step, given as KEY=VALUE pairs, in the cluster of run_interactively.
/// Returns the step as executed, in JSON. Throws InputError.
std::string send_step(const std::filesystem::path& output_directory, const std::string& action,
                      const std::vector<std::string>& assignments);

}  // namespace ras::sim
