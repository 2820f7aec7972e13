#include "provisioning/deployment_users.hpp"

#include "config/file_names.hpp"
#include "provisioning/deployment_directory.hpp"
#include "provisioning/file_writer.hpp"

namespace ras {

UsersFile load_deployment_users(const std::filesystem::path& deployment) {
  return load_users_file(get_authority_directory(deployment) / file_names::users);
}

void save_deployment_users(const std::filesystem::path& deployment, const UsersFile& users) {
  const std::uint32_t controller_count = load_node_counts(deployment).controllers;
  const std::string text = format_users_file(users);
  FileWriter::write(get_authority_directory(deployment) / file_names::users, text,
                    FileAccess::owner_only);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    FileWriter::write(get_node_directory(deployment, {Role::controller, index}) / file_names::users,
                      text, FileAccess::owner_only);
  }
}

}  // namespace ras
