#pragma once

#include <filesystem>

#include "sim/emulator/address_plan.hpp"
#include "sim/emulator/host_map.hpp"
#include "sim/emulator/network_settings.hpp"

namespace ras::sim {

struct EmulatorConfig {
  AddressPlan plan;
  NetworkSettings settings;
  std::uint64_t seed = 1;
  HostMap hosts;
  /// Where to append the records of a DropLog on exit; empty for nowhere.
  std::string drop_file;

  RAS_FIELDS(plan, settings, seed, hosts, drop_file)
};

void write_emulator_config(const std::filesystem::path& config_file, const EmulatorConfig& config);

/// Carries the plan's WAN traffic until SIGTERM or SIGINT, and returns the exit status.
int run_emulator(const std::filesystem::path& config_file);

}  // namespace ras::sim
