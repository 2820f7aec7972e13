#pragma once

// The operator accounts. They are in a file, not in the replicated state, so that an engineer can
// authenticate while the controllers have no quorum, which is when the recovery override is needed.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace ras {

/// The user that provisioning creates. A controller without a lease accepts no other.
inline constexpr const char* recovery_user_name = "admin";

/// Each role may do all that the previous one may.
enum class UserRole : std::uint8_t { viewer, operator_role, engineer };

/// "viewer", "operator" or "engineer".
std::string_view to_string(UserRole role);
std::optional<UserRole> parse_user_role(std::string_view name);

struct User {
  std::string name;
  UserRole role = UserRole::viewer;
  std::string password_hash;
  std::string token_hash;
};

struct UsersFile {
  /// Authenticates session cookies, and the requests that controllers forward to each other.
  std::string session_key;
  std::vector<User> users;
  /// Grows with each change. 0 for a file of an earlier release, or one that is incomplete.
  std::uint64_t revision = 0;

  const User* find_user(std::string_view name) const;
};

struct UserSecrets {
  std::string password;
  std::string token;
};

/// Gives the user a random password and token, and returns them; only their hashes are stored.
UserSecrets reset_secrets(User& user);
/// Changes with the name, the password or the token, and reveals none of them.
std::string compute_credential_digest(const User& user);
/// The same for all revisions of one deployment's file. It reveals no secret.
std::string compute_file_id(const UsersFile& file);
/// Throws InputError unless the name has 1 to 64 letters, digits or characters of "._@-".
void check_user_name(std::string_view name);

UsersFile load_users_file(const std::filesystem::path& path);
std::string format_users_file(const UsersFile& file);

}  // namespace ras
