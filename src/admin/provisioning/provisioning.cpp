#include "admin/provisioning/provisioning.hpp"

#include <nlohmann/json.hpp>

#include "admin/accounts/secrets.hpp"
#include "admin/provisioning/certificates.hpp"
#include "admin/provisioning/deployment_users.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/key_rotation.hpp"
#include "admin/provisioning/node_files.hpp"
#include "admin/provisioning/node_setup.hpp"
#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/client_profile.hpp"
#include "config/file_names.hpp"
#include "config/first_feeders.hpp"
#include "config/key_files.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

void write_controller_files(const GridModel& grid, const Settings& settings,
                            const TableDetails& default_details, const DeploymentPlan& plan,
                            const fs::path& deployment) {
  const std::string grid_text = format_grid(grid);
  const std::string settings_text = convert_settings_to_json(settings).dump(1) + "\n";
  const Bytes details = encode_table_details(default_details);
  const CertifiedKey authority = create_certificate_authority();
  FileWriter writer;
  writer.write_shared(deployment / file_names::ca_certificate, authority.certificate);
  FileWriter::write(get_authority_directory(deployment) / file_names::private_key,
                    authority.private_key, FileAccess::owner_only);
  for (std::uint32_t index = 0; index < plan.api_endpoints.size(); ++index) {
    const fs::path directory = get_node_directory(deployment, {Role::controller, index});
    const CertifiedKey server = issue_server_certificate(authority, plan.api_endpoints[index].host);
    writer.write_shared(directory / file_names::default_table_details, as_text(details));
    writer.write_shared(directory / file_names::grid, grid_text);
    writer.write_shared(directory / file_names::initial_settings, settings_text);
    writer.write_shared(directory / file_names::ca_certificate, authority.certificate);
    FileWriter::write(directory / file_names::certificate, server.certificate);
    FileWriter::write(directory / file_names::private_key, server.private_key,
                      FileAccess::owner_only);
  }
}

void write_first_feeders(const GridModel& grid, const DeploymentPlan& plan,
                         const fs::path& deployment) {
  std::vector<ElementNumbering> numberings(grid.substations.size());
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    numberings[grid.get_feeder_substation(id)].emplace_back(id, fold_name(grid.feeders[id].name));
  }
  for (const NodePlan& node : plan.nodes) {
    if (node.node.role == Role::substation) {
      FileWriter::write(get_node_directory(deployment, node.node) / first_feeders_file_name,
                        as_text(encode_numbering(numberings.at(node.node.index))));
    }
  }
}

InitialCredentials create_initial_user(const DeploymentPlan& plan, const fs::path& deployment) {
  User user{recovery_user_name, UserRole::engineer};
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
  timing::configure(plan.timing);
  const NodeCounts counts = count_nodes(grid, plan);
  const bool is_new = !fs::exists(output_directory);
  if (!is_new && !(fs::is_directory(output_directory) && fs::is_empty(output_directory))) {
    throw InputError("{}: the output directory must be absent or empty", output_directory.string());
  }
  try {
    fs::create_directories(get_authority_directory(output_directory));
    fs::permissions(get_authority_directory(output_directory), fs::perms::owner_all);
    save_node_counts(output_directory, counts);
    const SecretKey master_secret = plan.master_secret.value_or(generate_master_secret());
    SchemeLayout layout = make_scheme_layout(grid, counts.controllers);
    layout.timing = plan.timing;
    layout.deployment_id = derive_deployment_id(master_secret);
    const ComputedTable local_default = compute_provisioned_default(grid, settings);
    write_node_files(list_node_files(grid, plan), layout, local_default, plan.output_switch,
                     output_directory);
    write_controller_files(grid, settings, local_default.details, plan, output_directory);
    for (std::uint32_t index = 0; index < counts.controllers; ++index) {
      FileWriter::write(get_node_directory(output_directory, {Role::controller, index}) /
                            file_names::provisioning_id,
                        fmt::format("{}\n", layout.deployment_id));
    }
    write_first_feeders(grid, plan, output_directory);
    create_keys(output_directory, master_secret);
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
