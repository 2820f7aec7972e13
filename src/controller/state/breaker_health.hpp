#pragma once

#include <map>

#include "base/actuator.hpp"
#include "base/time.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// By actuator: when its breaker last failed to open.
using BreakerFailures = std::map<ActuatorId, TimePoint>;

/// The breakers that have failed to open, and have not been cleared since. The result is the same
/// in whatever order failures and clearances are recorded.
class BreakerHealth {
 public:
  void record_failure(ActuatorId actuator, TimePoint time);
  /// Clears the failures up to the time.
  void record_clearance(ActuatorId actuator, TimePoint time);
  /// Moves every later time to limit. A breaker that has failed stays so.
  void limit_times(TimePoint limit);

  /// Whether a failure at the time is neither recorded nor cleared.
  bool is_new_failure(ActuatorId actuator, TimePoint time) const;
  /// Without retired actuators.
  BreakerFailures list_failures(const GridModel& model) const;

  RAS_FIELDS(entries_)

 private:
  struct Entry {
    TimePoint failed_at{};
    TimePoint cleared_at{};

    bool has_failed() const { return failed_at > cleared_at; }
    RAS_FIELDS(failed_at, cleared_at)
  };

  std::map<ActuatorId, Entry> entries_;
};

}  // namespace ras
