#pragma once

#include <algorithm>
#include <vector>

#include "base/points.hpp"

namespace ras {

/// A value for each of a node's points, in one array. A tree would cost each sample several cache
/// misses, since the node has just been woken.
template <typename Value>
class PointMap {
 public:
  /// initial is the value of a point that is new. The result is valid until the next call.
  Value& find_or_add(PointId point, const Value& initial) {
    const auto item = std::ranges::lower_bound(items_, point, {}, &Item::first);
    return item != items_.end() && item->first == point
               ? item->second
               : items_.emplace(item, point, initial)->second;
  }

 private:
  using Item = std::pair<PointId, Value>;

  std::vector<Item> items_;
};

}  // namespace ras
