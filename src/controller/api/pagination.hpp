#pragma once

// Lists are returned newest first. A cursor is the sort key of the last item of a page, so items
// that are added or expire between two requests cause no repeat and no omission.

#include <algorithm>

#include "controller/api/request.hpp"

namespace ras::api {

struct SortKey {
  /// A time in microseconds, or a revision.
  std::uint64_t order = 0;
  /// Distinguishes items of equal order.
  std::uint64_t identity = 0;

  auto operator<=>(const SortKey&) const = default;
};

inline SortKey make_sort_key(TimePoint time, std::uint64_t identity) {
  return {static_cast<std::uint64_t>(time.time_since_epoch().count()), identity};
}

/// The query parameters limit and cursor.
struct PageRequest {
  explicit PageRequest(const Request& request);

  std::size_t limit;
  SortKey cursor{UINT64_MAX, UINT64_MAX};
};

std::string format_cursor(const SortKey& key);

/// Selects one page from items that are offered in any order.
template <typename Item>
class Paginator {
 public:
  explicit Paginator(const Request& request) : page_(request) {}

  /// The item must outlive the paginator.
  void add_item(const SortKey& key, const Item& item) {
    if (key < page_.cursor) {
      items_.emplace_back(key, &item);
    }
  }

  /// {"items": [convert_item(item), ...], "next_cursor": text or null}
  Json make_page(const auto& convert_item) {
    const auto end = items_.begin() + static_cast<long>(std::min(page_.limit, items_.size()));
    std::nth_element(items_.begin(), end, items_.end(), std::greater{});
    std::sort(items_.begin(), end, std::greater{});
    Json page{{"items", Json::array()}, {"next_cursor", nullptr}};
    for (auto item = items_.begin(); item != end; ++item) {
      page["items"].push_back(convert_item(*item->second));
    }
    if (end != items_.end()) {
      page["next_cursor"] = format_cursor(std::prev(end)->first);
    }
    return page;
  }

 private:
  PageRequest page_;
  std::vector<std::pair<SortKey, const Item*>> items_;
};

}  // namespace ras::api
