#pragma once

#include "sim/runner/load_meter.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras::sim {

struct MergeOptions {
  std::filesystem::path inventory;
  /// Empty if no fault was applied.
  std::filesystem::path faults;
  /// The output of each `ras-sim host` command; a host that rejoined has several.
  std::vector<std::filesystem::path> directories;
};

/// Writes the records of one run, ready for the audit, and returns whether the hosts delivered its
/// load. Throws InputError.
LoadReport merge_run(const Scenario& scenario, const MergeOptions& options,
                     const std::filesystem::path& output_directory);

}  // namespace ras::sim
