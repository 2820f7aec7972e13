#pragma once

// The simulated equipment: one grid process, one relay process for each detector site and one
// feeder process for each substation. They share the grid's state through memory, and speak
// routable GOOSE to the daemons, mirroring each daemon's own station_lan.toml.
//
// They start in any order, and exit with status 0 on SIGTERM or SIGINT.

#include <filesystem>

#include "base/ids.hpp"

namespace ras::sim {

/// Each takes the file that EquipmentControl::write_config wrote, and returns the exit status.
/// The grid writes physics.jsonl, whose last line follows SIGTERM, and frequency.jsonl.
int run_grid(const std::filesystem::path& config_file);
/// Appends to detections.jsonl.
int run_relay(const std::filesystem::path& config_file, std::uint32_t detector_site);
/// Appends to breakers.jsonl.
int run_feeder(const std::filesystem::path& config_file, SubstationId substation);

}  // namespace ras::sim
