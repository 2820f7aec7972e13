#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/fields.hpp"

namespace ras {

/// Session IDs sort by expiry. A full set forgets its earliest ID, and counts every session that
/// expires before the remaining ones as ended.
struct EndedSessions {
  using IdSet = std::set<std::string>;

  static constexpr std::size_t max_count = 2048;

  /// The logouts of all users below format level 2.
  IdSet session_ids;
  /// The later ones, so that no user's logouts end another's session.
  std::map<std::string, IdSet> session_ids_by_user;

  /// user is absent below format level 2.
  void insert(const std::string& session_id, const std::optional<std::string>& user) {
    IdSet& ids = user ? session_ids_by_user[*user] : session_ids;
    ids.insert(session_id);
    if (ids.size() > max_count) {
      ids.erase(ids.begin());
    }
  }

  bool contains(const std::string& session_id, const std::string& user) const {
    const auto has_ended = [&](const IdSet& ids) {
      return ids.contains(session_id) ||
             (!session_id.empty() && ids.size() == max_count && session_id < *ids.begin());
    };
    const auto own = session_ids_by_user.find(user);
    return has_ended(session_ids) || (own != session_ids_by_user.end() && has_ended(own->second));
  }

  static constexpr std::size_t min_field_count = 1;
  RAS_FIELDS(session_ids, session_ids_by_user)
};

}  // namespace ras
