#pragma once

#include <set>
#include <string>

#include "base/fields.hpp"

namespace ras {

/// The sessions whose users have logged out. Session IDs sort by expiry. A full set forgets its
/// earliest ID, and counts every session that expires before the remaining ones as ended.
struct EndedSessions {
  static constexpr std::size_t max_count = 2048;

  std::set<std::string> session_ids;

  void insert(const std::string& session_id) {
    session_ids.insert(session_id);
    if (session_ids.size() > max_count) {
      session_ids.erase(session_ids.begin());
    }
  }

  bool contains(const std::string& session_id) const {
    return session_ids.contains(session_id) ||
           (!session_id.empty() && session_ids.size() == max_count &&
            session_id < *session_ids.begin());
  }

  RAS_FIELDS(session_ids)
};

}  // namespace ras
