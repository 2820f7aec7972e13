#pragma once

#include "config/node_config.hpp"

namespace ras {

/// Where a controller serves the operator API.
struct ApiEndpoint {
  /// An IPv4 address or a host name.
  std::string host;
  std::uint16_t port = 0;

  /// "https://HOST:PORT".
  std::string get_url() const;
};

struct ApiConfig {
  std::uint32_t controller_index = 0;
  /// One for each controller. This controller listens on its own.
  std::vector<ApiEndpoint> endpoints;
  std::filesystem::path certificate_path;
  std::filesystem::path private_key_path;
  std::filesystem::path users_path;
};

struct ControllerConfig {
  NodeConfig node;
  /// The grid model file.
  std::filesystem::path grid_path;
  /// The settings file that applies until an operator commits a change.
  std::filesystem::path initial_settings_path;
  ApiConfig api;
};

/// Reads a controller's node.toml, and the files that load_node_config reads. Throws InputError.
ControllerConfig load_controller_config(const std::filesystem::path& path);

}  // namespace ras
