#pragma once

#include "sim/audit/findings.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras {
struct ControllerView;
}

namespace ras::sim::deterministic {

/// See docs/reference/records.md. A key is a file's name without ".jsonl", "run" or "tables".
using Records = std::map<std::string, std::vector<nlohmann::json>>;

struct SimulatedRun {
  GridModel grid;
  Records records;
  audit::Findings findings;
  Duration virtual_time{};
};

struct RunOptions {
  /// Prints every record and every step of interest to stdout.
  bool is_verbose = false;
  /// For each computation of a controller. The run does not depend on it.
  std::size_t thread_count = 1;
  /// By scenario time: the position to which an operator sets the monitor-only switch. The audit
  /// reports each blocked trip as a missed one.
  std::map<Duration, bool> monitor_only_changes;
  /// Called for each controller, once the history is served after the final power loss.
  std::function<void(const ControllerView&)> inspect_controller;
};

/// Plays the scenario on the whole scheme in virtual time, ends it with a power loss on every
/// controller, and checks every promise. Throws InputError for a step that is not simulated.
/// The scenario's timing settings must be those of the process.
SimulatedRun simulate_scenario(const Scenario& scenario, const RunOptions& options = {});

/// Writes the files that `ras-sim run` would, and returns the text of their audit.
std::string write_records(const SimulatedRun& run, const std::filesystem::path& output_directory);

}  // namespace ras::sim::deterministic
