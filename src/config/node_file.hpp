#pragma once

// node.toml: what is particular to one node.

#include "base/toml_file/toml_file.hpp"
#include "config/controller_config.hpp"

namespace ras {

struct NodeFile {
  NodeId node;
  PlaneEndpoints listen{};
  std::filesystem::path data_directory;
  // Substations.
  ZoneId zone = 0;
  std::vector<FeederConfig> feeders;
  // Controllers.
  std::vector<ApiEndpoint> api_endpoints;
  /// Detectors and substations; see ProvisionedModel.
  std::uint32_t equipment_digest = 0;
  /// Substations.
  std::vector<UnitConfig> units;
};

/// Resolves data_directory against the directory of the file. Throws InputError.
NodeFile load_node_file(const std::filesystem::path& path);
std::string format_node_file(const NodeFile& file);

/// "HOST:PORT".
ApiEndpoint parse_api_endpoint(const TomlValue& value);

}  // namespace ras
