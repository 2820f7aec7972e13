#pragma once

// A node's provisioned configuration; docs/reference/configuration.md describes the files.

#include <algorithm>
#include <filesystem>

#include "net/goose/station_lan_config.hpp"
#include "net/transport/wan_config.hpp"
#include "scheme/protocol/keys.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// A feeder opens when the frequency has stayed below frequency_hz for the delay.
struct UnderfrequencyStage {
  float frequency_hz = 0;
  Duration delay{};
};

struct FeederConfig {
  FeederId feeder = 0;
  std::optional<UnderfrequencyStage> underfrequency;
  /// The engineer accepts a frequency meter that scans too slowly, and the stage uses it.
  bool allows_slow_frequency_scan = false;
};

/// A registered unit at the substation.
struct UnitConfig {
  UnitId unit{};
  /// From a trip command until its breaker is open.
  Duration response_time{};
};

/// What every node knows of the scheme.
struct SchemeLayout {
  std::uint32_t controller_count = 0;
  std::uint32_t detector_count = 0;
  std::uint32_t feeder_count = 0;
  /// For each contingency, the detector site whose two detectors may report it.
  std::vector<std::uint32_t> contingency_sites;
  timing::Settings timing;
  /// Random at provisioning. 0 in a deployment whose scheme.toml has none.
  std::uint32_t deployment_id = 0;
  /// For each line that is watched at both ends, the second such site.
  std::map<ContingencyId, std::uint32_t> remote_sites;
  /// The revision of the grid model that this layout is of.
  std::uint64_t model_revision = 0;
  /// Both in ascending order.
  std::vector<std::uint32_t> retired_sites;
  std::vector<ContingencyId> retired_contingencies;
  /// They bound the indices of a mapping's points. Unlimited if scheme.toml omits them.
  std::uint32_t substation_count = UINT32_MAX;
  std::uint32_t generator_count = UINT32_MAX;
  std::uint32_t branch_count = UINT32_MAX;

  /// The contingency must exist.
  bool is_watched_by(ContingencyId contingency, std::uint32_t site) const {
    const auto remote = remote_sites.find(contingency);
    return (contingency_sites[contingency] == site ||
            (remote != remote_sites.end() && remote->second == site)) &&
           !std::ranges::binary_search(retired_sites, site);
  }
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
  /// See ProvisionedModel.
  std::uint32_t equipment_digest = 0;
  std::vector<UnitConfig> units;
};

/// Reads node.toml and the files that it names. Throws InputError.
NodeConfig load_node_config(const std::filesystem::path& path);
/// Reads again what a running node can replace: its keys, its routes and their revision. Throws
/// InputError, and then changes nothing.
void reload_keys_and_routes(const std::filesystem::path& path, NodeConfig& config);

}  // namespace ras
