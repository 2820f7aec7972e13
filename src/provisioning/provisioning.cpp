#include "provisioning/provisioning.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "accounts/secrets.hpp"
#include "arming/compute_table.hpp"
#include "common/files.hpp"
#include "config/client_profile.hpp"
#include "config/file_names.hpp"
#include "config/node_file.hpp"
#include "config/scheme_file.hpp"
#include "goose/station_lan_file.hpp"
#include "grid/grid_file.hpp"
#include "provisioning/certificates.hpp"
#include "provisioning/deployment_users.hpp"
#include "provisioning/file_writer.hpp"
#include "provisioning/key_rotation.hpp"
#include "provisioning/node_setup.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

constexpr unsigned max_thread_count = 8;

NodeCounts count_nodes(const GridModel& grid, const DeploymentPlan& plan) {
  const NodeCounts counts{static_cast<std::uint32_t>(plan.api_endpoints.size()),
                          static_cast<std::uint32_t>(2 * grid.detector_sites.size()),
                          static_cast<std::uint32_t>(grid.substations.size())};
  std::vector<NodeId> planned_nodes;
  std::ranges::transform(plan.nodes, std::back_inserter(planned_nodes), &NodePlan::node);
  std::ranges::sort(planned_nodes);
  if (planned_nodes != counts.list_nodes()) {
    throw InputError(
        "the plan must name {} controllers, {} detectors and {} substations, once each",
        counts.controllers, counts.detectors, counts.substations);
  }
  return counts;
}

WanConfig complete_wan_config(const GridModel& grid, const NodePlan& node) {
  WanConfig wan = node.wan;
  if (node.node.role == Role::detector && !wan.multicast) {
    for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
      wan.feeder_substations.push_back(grid.get_feeder_substation(feeder));
    }
  }
  return wan;
}

void write_node_files(const GridModel& grid, const Settings& settings, const DeploymentPlan& plan,
                      const SchemeLayout& layout, const fs::path& deployment) {
  const auto feeders = group_feeders_by_substation(grid);
  const ComputedTable computed = compute_default_table(
      grid, settings, std::clamp(std::thread::hardware_concurrency(), 1U, max_thread_count));
  const Bytes default_table = encode_table_image(make_default_image(computed.table));
  const Bytes default_details = encode_table_details(computed.details);
  FileWriter writer;
  for (const NodePlan& node : plan.nodes) {
    const fs::path directory = get_node_directory(deployment, node.node);
    fs::create_directories(directory);
    NodeFile file{node.node, node.wan.listen, node.data_directory, 0, {}, plan.api_endpoints};
    if (node.node.role == Role::substation) {
      file.zone = grid.substations[node.node.index].zone;
      file.feeders = feeders[node.node.index];
    }
    FileWriter::write(directory / file_names::node, format_node_file(file));
    writer.write_shared(directory / file_names::scheme,
                        format_scheme_file(layout, complete_wan_config(grid, node)));
    writer.write_shared(directory / file_names::default_table, as_text(default_table));
    if (node.node.role == Role::controller) {
      writer.write_shared(directory / file_names::default_table_details, as_text(default_details));
    } else {
      FileWriter::write(directory / file_names::station_lan,
                        format_station_lan_config(node.station_lan), FileAccess::owner_only);
    }
  }
}

void write_controller_files(const GridModel& grid, const Settings& settings,
                            const DeploymentPlan& plan, const fs::path& deployment) {
  const std::string grid_text = format_grid(grid);
  const std::string settings_text = convert_settings_to_json(settings).dump(1) + "\n";
  const CertifiedKey authority = create_certificate_authority();
  FileWriter writer;
  writer.write_shared(deployment / file_names::ca_certificate, authority.certificate);
  FileWriter::write(get_authority_directory(deployment) / file_names::private_key,
                    authority.private_key, FileAccess::owner_only);
  for (std::uint32_t index = 0; index < plan.api_endpoints.size(); ++index) {
    const fs::path directory = get_node_directory(deployment, {Role::controller, index});
    const CertifiedKey server = issue_server_certificate(authority, plan.api_endpoints[index].host);
    writer.write_shared(directory / file_names::grid, grid_text);
    writer.write_shared(directory / file_names::initial_settings, settings_text);
    writer.write_shared(directory / file_names::ca_certificate, authority.certificate);
    FileWriter::write(directory / file_names::certificate, server.certificate);
    FileWriter::write(directory / file_names::private_key, server.private_key,
                      FileAccess::owner_only);
  }
}

InitialCredentials create_initial_user(const DeploymentPlan& plan, const fs::path& deployment) {
  User user{"admin", UserRole::engineer};
  const UserSecrets secrets = reset_secrets(user);
  save_deployment_users(deployment, {generate_secret(32), {user}});

  ClientProfile profile{{}, file_names::ca_certificate, secrets.token};
  for (const ApiEndpoint& endpoint : plan.api_endpoints) {
    profile.urls.push_back(endpoint.get_url());
  }
  const fs::path profile_file = deployment / "rasctl.toml";
  FileWriter::write(profile_file, format_client_profile(profile), FileAccess::owner_only);
  return {user.name, secrets.password, secrets.token, deployment / file_names::ca_certificate,
          profile_file};
}

}  // namespace

InitialCredentials provision_deployment(const GridModel& grid, const Settings& settings,
                                        const DeploymentPlan& plan,
                                        const fs::path& output_directory) {
  validate_settings(grid, settings);
  const NodeCounts counts = count_nodes(grid, plan);
  const bool is_new = !fs::exists(output_directory);
  if (!is_new && !(fs::is_directory(output_directory) && fs::is_empty(output_directory))) {
    throw InputError("{}: the output directory must be absent or empty", output_directory.string());
  }
  try {
    fs::create_directories(get_authority_directory(output_directory));
    fs::permissions(get_authority_directory(output_directory), fs::perms::owner_all);
    save_node_counts(output_directory, counts);
    write_node_files(grid, settings, plan, make_scheme_layout(grid, counts.controllers),
                     output_directory);
    write_controller_files(grid, settings, plan, output_directory);
    create_keys(output_directory, plan.master_secret.value_or(generate_master_secret()));
    return create_initial_user(plan, output_directory);
  } catch (const std::exception&) {
    std::error_code ignored_error;
    for (const auto& entry : fs::directory_iterator(output_directory, ignored_error)) {
      fs::remove_all(entry, ignored_error);
    }
    if (is_new) {
      fs::remove(output_directory, ignored_error);
    }
    throw;
  }
}

}  // namespace ras
