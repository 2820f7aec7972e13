#pragma once

#include <map>

#include "controller/state/committed_table.hpp"

namespace ras {

/// The decoded details of the latest versions, which the controller reads on every tick.
class DetailsCache {
 public:
  std::shared_ptr<const TableDetails> get_details(const StoredTable& table) {
    auto& cached = details_[table.image.id];
    if (!cached) {
      cached = std::make_shared<const TableDetails>(decode_stored_details(table));
    }
    auto details = cached;
    if (details_.size() > max_count) {
      details_.erase(details_.begin());
    }
    return details;
  }

 private:
  /// The versions within timing::table_life, and the next one.
  static constexpr std::size_t max_count = 6;

  std::map<TableId, std::shared_ptr<const TableDetails>> details_;
};

}  // namespace ras
