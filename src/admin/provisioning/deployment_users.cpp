#include "admin/provisioning/deployment_users.hpp"

#include <chrono>

#include "admin/provisioning/deployment_directory.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"

namespace ras {

UsersFile load_deployment_users(const std::filesystem::path& deployment) {
  return load_users_file(get_authority_directory(deployment) / file_names::users);
}

void save_deployment_users(const std::filesystem::path& deployment, UsersFile users) {
  const std::uint32_t controller_count = load_node_counts(deployment).controllers;
  // The time orders the changes even if the deployment has been restored from a backup.
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  users.revision = std::max<std::uint64_t>(users.revision + 1, now / std::chrono::microseconds(1));
  const std::string text = format_users_file(users);
  for (std::uint32_t index = 0; index < controller_count; ++index) {
    const auto path = get_node_directory(deployment, {Role::controller, index}) / file_names::users;
    replace_with_later_time(path, [&] { write_file_durably(path, as_byte_view(text)); });
  }
  // Last, so that an interrupted change can be repeated.
  write_file_durably(get_authority_directory(deployment) / file_names::users, as_byte_view(text));
}

}  // namespace ras
