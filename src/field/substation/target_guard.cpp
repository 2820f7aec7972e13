#include "field/substation/target_guard.hpp"

#include <algorithm>
#include <ranges>

#include "scheme/protocol/lease.hpp"

namespace ras {

bool may_have_missed_table(const TableStore& tables, const TableId& table, TimePoint now) {
  if (const CachedTable* const newest = tables.find_newest();
      newest != nullptr && table.version > newest->id.version) {
    return now + timing::arrival_bound >= get_successor_time(newest->id, newest->header);
  }
  return std::ranges::all_of(std::views::keys(tables.get_tables()), [&](const TableId& held) {
    return table.version > held.version ||
           (table.version < held.version && table.snapshot_time < held.snapshot_time);
  });
}

bool is_known_sheddable(const TableStore& tables, const DefaultEngine& local_default,
                        FeederId feeder) {
  const CachedTable* const newest = tables.find_newest();
  return local_default.is_sheddable(feeder) ||
         (newest != nullptr &&
          std::ranges::binary_search(newest->content->zones.front().feeders, feeder));
}

}  // namespace ras
