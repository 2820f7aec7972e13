#include "controller/state/breaker_health.hpp"

#include <algorithm>

namespace ras {

void BreakerHealth::record_failure(ActuatorId actuator, TimePoint time) {
  entries_[actuator].failed_at = std::max(entries_[actuator].failed_at, time);
}

void BreakerHealth::record_clearance(ActuatorId actuator, TimePoint time) {
  entries_[actuator].cleared_at = std::max(entries_[actuator].cleared_at, time);
}

void BreakerHealth::limit_times(TimePoint limit) {
  for (auto& [actuator, entry] : entries_) {
    entry.cleared_at = std::min(entry.cleared_at, entry.has_failed() ? limit - 1us : limit);
    entry.failed_at = std::min(entry.failed_at, limit);
  }
}

bool BreakerHealth::is_new_failure(ActuatorId actuator, TimePoint time) const {
  const auto entry = entries_.find(actuator);
  return entry == entries_.end() ||
         time > std::max(entry->second.failed_at, entry->second.cleared_at);
}

BreakerFailures BreakerHealth::list_failures(const GridModel& model) const {
  BreakerFailures failures;
  for (const auto& [actuator, entry] : entries_) {
    const bool is_retired = actuator.is_unit() ? model.generators.at(actuator.index).is_retired
                                               : model.feeders.at(actuator.index).is_retired;
    if (entry.has_failed() && !is_retired) {
      failures.emplace_hint(failures.end(), actuator, entry.failed_at);
    }
  }
  return failures;
}

}  // namespace ras
