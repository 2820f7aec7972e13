#include "admin/accounts/users_file.hpp"

#include <algorithm>
#include <array>
#include <charconv>

#include "admin/accounts/secrets.hpp"
#include "base/files.hpp"
#include "base/toml_file/toml_file.hpp"

namespace ras {
namespace {

constexpr int file_format = 1;
constexpr std::size_t min_session_key_length = 64;
/// Their digests must fit in one message between controllers.
constexpr std::size_t max_user_count = 50'000;
constexpr std::array<std::string_view, 3> role_names = {"viewer", "operator", "engineer"};
/// A comment, because earlier releases refuse an unknown key. It is the last line, so that a file
/// that is being copied has no revision.
constexpr std::string_view revision_prefix = "\n# revision = ";

std::uint64_t parse_revision(std::string_view text) {
  const std::size_t position = text.rfind(revision_prefix);
  std::uint64_t revision = 0;
  if (position != std::string_view::npos) {
    const std::string_view digits = text.substr(position + revision_prefix.size());
    std::from_chars(digits.data(), digits.data() + digits.size(), revision);
  }
  return revision;
}

User parse_user(const TomlValue& table) {
  table.check_keys({"name", "role", "password_hash", "token_hash"});
  const auto role = parse_user_role(table.get("role").as_string());
  if (!role) {
    table.get("role").throw_error("must be viewer, operator or engineer");
  }
  return {table.get("name").as_string(), *role, table.get("password_hash").as_string(),
          table.get("token_hash").as_string()};
}

}  // namespace

std::string_view to_string(UserRole role) {
  return role_names.at(static_cast<std::size_t>(role));
}

std::optional<UserRole> parse_user_role(std::string_view name) {
  const auto* const match = std::ranges::find(role_names, name);
  if (match == role_names.end()) {
    return std::nullopt;
  }
  return static_cast<UserRole>(match - role_names.begin());
}

const User* UsersFile::find_user(std::string_view name) const {
  const auto user = std::ranges::find(users, name, &User::name);
  return user == users.end() ? nullptr : &*user;
}

UserSecrets reset_secrets(User& user) {
  UserSecrets secrets{generate_secret(12), generate_token()};
  user.password_hash = hash_password(secrets.password);
  user.token_hash = hash_token(secrets.token);
  return secrets;
}

std::string compute_credential_digest(const User& user) {
  return hash_token(fmt::format("{} {} {}", user.name, user.password_hash, user.token_hash));
}

std::string compute_file_id(const UsersFile& file) {
  return compute_mac(file.session_key, "file_id").substr(0, 16);
}

void check_user_name(std::string_view name) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '.' || character == '_' ||
           character == '@' || character == '-';
  };
  if (name.empty() || name.size() > 64 || !std::ranges::all_of(name, is_allowed)) {
    throw InputError("user name '{}' must have 1 to 64 letters, digits or characters of \"._@-\"",
                     name);
  }
}

UsersFile load_users_file(const std::filesystem::path& path) {
  const std::string text = read_file(path);
  const TomlFile file(path);
  file.check_format(file_format);
  const TomlValue root = file.get_root().check_keys({"format", "session_key", "user"});
  UsersFile result{root.get("session_key").as_string(), {}};
  if (result.session_key.size() < min_session_key_length) {
    root.get("session_key")
        .throw_error(fmt::format("must have at least {} characters", min_session_key_length));
  }
  for (const TomlValue& table : root.find_array("user")) {
    User user = parse_user(table);
    if (result.find_user(user.name) != nullptr) {
      table.throw_error(fmt::format("'{}' appears twice", user.name));
    }
    if (result.users.size() == max_user_count) {
      table.throw_error(fmt::format("exceeds the limit of {} users", max_user_count));
    }
    result.users.push_back(std::move(user));
  }
  // The file may have been replaced between the reads.
  result.revision = read_file(path) == text ? parse_revision(text) : 0;
  return result;
}

std::string format_users_file(const UsersFile& file) {
  std::string text = fmt::format("# Edit with `rasctl user`.\nformat = {}\nsession_key = {}\n",
                                 file_format, quote_toml(file.session_key));
  for (const User& user : file.users) {
    text +=
        fmt::format("\n[[user]]\nname = {}\nrole = \"{}\"\npassword_hash = {}\ntoken_hash = {}\n",
                    quote_toml(user.name), to_string(user.role), quote_toml(user.password_hash),
                    quote_toml(user.token_hash));
  }
  return fmt::format("{}{}{}\n", text, revision_prefix, file.revision);
}

}  // namespace ras
