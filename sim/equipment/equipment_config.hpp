#pragma once

#include <filesystem>

#include "net/goose/station_lan_config.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras::sim {

/// Paths are absolute.
struct EquipmentConfig {
  std::string grid_file;
  /// The output of provision_deployment. Each node's station LAN must be a UdpLink; a substation's
  /// feeder process listens on its destination.
  std::string deployment_directory;
  std::string record_directory;
  std::uint64_t seed = 1;
  double load_drift_percent_per_s = 0.2;
  /// Messages of all feeders together. Each substation's station blocks add 4 a second each.
  double telemetry_per_s = 60000;
  double telemetry_skew = 0;
  /// Set by EquipmentControl.
  std::string shared_memory_path;
  /// The origin of the load drift, which replicas of the grid share. By default the start.
  std::optional<TimePoint> started_at;
  timing::Settings timing;
  bool is_pickup_dispatched = true;

  RAS_FIELDS(grid_file, deployment_directory, record_directory, seed, load_drift_percent_per_s,
             telemetry_per_s, telemetry_skew, shared_memory_path, started_at, timing,
             is_pickup_dispatched)
};

void save_equipment_config(const std::filesystem::path& path, const EquipmentConfig& config);
/// Calls timing::configure. Throws InputError.
EquipmentConfig load_equipment_config(const std::filesystem::path& path);

/// Returns the node's own configuration, with the link reversed to be the equipment's.
StationLanConfig load_equipment_side(const EquipmentConfig& config, NodeId node);

}  // namespace ras::sim
