#pragma once

#include <algorithm>
#include <vector>

#include "controller/state/committed_table.hpp"

namespace ras {

/// The decoded details of the versions that were read last. The controller reads some on every
/// tick, and after a storm those include old ones.
class DetailsCache {
 public:
  std::shared_ptr<const TableDetails> get_details(const StoredTable& table) {
    const auto cached = std::ranges::find(items_, table.image.id, &Item::id);
    if (cached != items_.end()) {
      std::rotate(cached, cached + 1, items_.end());
    } else {
      items_.push_back(
          {table.image.id, std::make_shared<const TableDetails>(decode_stored_details(table))});
    }
    if (items_.size() > max_count) {
      items_.erase(items_.begin());
    }
    return items_.back().details;
  }

 private:
  struct Item {
    TableId id;
    std::shared_ptr<const TableDetails> details;
  };

  /// The versions within timing::table_life if each second has one, and the next one.
  static constexpr std::size_t max_count = 12;

  /// The least recently read is first.
  std::vector<Item> items_;
};

}  // namespace ras
