#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/fields.hpp"
#include "base/time.hpp"

namespace ras {

/// How long a controller accepts users without contact with a majority.
inline constexpr Duration account_lease_life = 30s;

/// An account as one revision of the users file has it. It reveals no secret.
struct Credential {
  std::uint64_t revision = 0;
  /// Of the name, the password and the token. Empty if no user has made the request.
  std::string digest;
  /// A UserRole.
  std::uint8_t role = 0;
  /// See AccountList::file_id.
  std::string file_id;

  RAS_FIELDS(revision, digest, role, file_id)
};

/// The accounts of one revision of the users file. It restricts the earlier revisions, and grants
/// nothing.
struct AccountList {
  std::uint64_t revision = 0;
  /// By Credential::digest.
  std::map<std::string, std::uint8_t> roles;
  /// The same for all revisions of one deployment's users file. Empty from an earlier build.
  std::string file_id;

  bool matches_file(const std::string& other_file_id) const {
    return other_file_id.empty() || other_file_id == file_id;
  }

  /// At most credential.role; absent if the credential is revoked.
  std::optional<std::uint8_t> find_role(const Credential& credential) const {
    if (credential.revision >= revision || credential.digest.empty() ||
        !matches_file(credential.file_id)) {
      return credential.role;
    }
    const auto account = roles.find(credential.digest);
    return account == roles.end() ? std::nullopt
                                  : std::optional(std::min(account->second, credential.role));
  }

  RAS_FIELDS(revision, roles, file_id)
};

}  // namespace ras
