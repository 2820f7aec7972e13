#pragma once

// A node's provisioned configuration; docs/configuration.md describes the files.

#include <filesystem>

#include "config/station_lan_config.hpp"
#include "protocol/keys.hpp"
#include "transport/wan_config.hpp"

namespace ras {

/// A feeder opens when the frequency has stayed below frequency_hz for the delay.
struct UnderfrequencyStage {
  float frequency_hz = 0;
  Duration delay{};
};

struct FeederConfig {
  FeederId feeder = 0;
  std::optional<UnderfrequencyStage> underfrequency;
};

/// What every node knows of the scheme.
struct SchemeLayout {
  std::uint32_t controller_count = 0;
  std::uint32_t detector_count = 0;
  std::uint32_t feeder_count = 0;
  /// For each contingency, the detector site whose two detectors may report it.
  std::vector<std::uint32_t> contingency_sites;
};

struct NodeConfig {
  NodeId node;
  SchemeLayout layout;
  WanConfig wan;
  KeyRing keys;
  std::filesystem::path data_directory;
  /// The provisioned local default, a TableImage. It is outside the data directory.
  std::filesystem::path default_table_path;

  // Substations and detectors.
  StationLanConfig station_lan;
  // Substations.
  ZoneId zone = 0;
  std::vector<FeederConfig> feeders;
};

/// Reads node.toml and the files that it names. Throws InputError.
NodeConfig load_node_config(const std::filesystem::path& path);

}  // namespace ras
