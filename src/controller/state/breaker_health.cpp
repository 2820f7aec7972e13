#include "controller/state/breaker_health.hpp"

#include <algorithm>

namespace ras {

void BreakerHealth::record_failure(FeederId feeder, TimePoint time) {
  entries_[feeder].failed_at = std::max(entries_[feeder].failed_at, time);
}

void BreakerHealth::record_clearance(FeederId feeder, TimePoint time) {
  entries_[feeder].cleared_at = std::max(entries_[feeder].cleared_at, time);
}

void BreakerHealth::limit_times(TimePoint limit) {
  for (auto& [feeder, entry] : entries_) {
    entry.cleared_at = std::min(entry.cleared_at, entry.has_failed() ? limit - 1us : limit);
    entry.failed_at = std::min(entry.failed_at, limit);
  }
}

bool BreakerHealth::is_new_failure(FeederId feeder, TimePoint time) const {
  const auto entry = entries_.find(feeder);
  return entry == entries_.end() ||
         time > std::max(entry->second.failed_at, entry->second.cleared_at);
}

BreakerFailures BreakerHealth::list_failures(const GridModel& model) const {
  BreakerFailures failures;
  for (const auto& [feeder, entry] : entries_) {
    if (entry.has_failed() && !model.feeders.at(feeder).is_retired) {
      failures.emplace_hint(failures.end(), feeder, entry.failed_at);
    }
  }
  return failures;
}

}  // namespace ras
