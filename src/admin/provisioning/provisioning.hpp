#pragma once

// Writes each node's keys, configuration and local default; see docs/reference/configuration.md.

#include "admin/provisioning/deployment_directory.hpp"
#include "arming/types/settings.hpp"
#include "config/controller_config.hpp"
#include "grid/grid_model.hpp"
#include "scheme/protocol/output_switch.hpp"

namespace ras {

struct NodePlan {
  NodeId node;
  WanConfig wan;
  /// Substations and detectors.
  StationLanConfig station_lan;
  /// A relative path starts at the node's directory. The daemon creates it.
  std::filesystem::path data_directory = "data";
};

struct DeploymentPlan {
  /// Every controller, detector and substation that is not retired, in any order.
  std::vector<NodePlan> nodes;
  /// One for each controller.
  std::vector<ApiEndpoint> api_endpoints;
  /// Random if absent. The hosts of a test bed set it, so that each derives the same keys.
  std::optional<SecretKey> master_secret;
  timing::Settings timing;
  /// What a substation obeys until it knows a later position.
  OutputSwitch output_switch;
};

/// The initial engineer account, which has random secrets.
struct InitialCredentials {
  std::string user;
  std::string password;
  std::string token;
  std::filesystem::path ca_file;
  /// A rasctl profile with the controllers' URLs, ca_file and the token.
  std::filesystem::path profile_file;
};

/// output_directory must be absent or empty. Throws InputError, and then leaves nothing behind.
/// The files are not synced. Calls timing::configure, since the local default depends on
/// plan.timing.
InitialCredentials provision_deployment(const GridModel& grid, const Settings& settings,
                                        const DeploymentPlan& plan,
                                        const std::filesystem::path& output_directory);

}  // namespace ras
