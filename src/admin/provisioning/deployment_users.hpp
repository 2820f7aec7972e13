#pragma once

#include "admin/accounts/users_file.hpp"

namespace ras {

UsersFile load_deployment_users(const std::filesystem::path& deployment);

/// Writes the authority's users file, and each controller's copy of it, with a new revision and
/// mode 0600.
void save_deployment_users(const std::filesystem::path& deployment, UsersFile users);

}  // namespace ras
