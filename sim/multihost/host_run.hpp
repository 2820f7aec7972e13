#pragma once

#include "sim/scenario/scenario.hpp"

namespace ras::sim {

struct HostOptions {
  std::filesystem::path inventory;
  std::string host;
  /// Scenario time 0, the same on every host.
  TimePoint start_time{};
  /// Holds the nodes' data directories, which outlive this command.
  std::filesystem::path data_directory;
};

/// Runs one host's part of a scenario, and writes that host's records. If the start time has
/// passed, the host rejoins the run. Throws InputError.
void run_host(const Scenario& scenario, const HostOptions& options,
              const std::filesystem::path& output_directory);

}  // namespace ras::sim
