#pragma once

#include <map>

#include "base/time.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// By feeder: when its breaker last failed to open.
using BreakerFailures = std::map<FeederId, TimePoint>;

/// The breakers that have failed to open, and have not been cleared since. The result is the same
/// in whatever order failures and clearances are recorded.
class BreakerHealth {
 public:
  void record_failure(FeederId feeder, TimePoint time);
  /// Clears the failures up to the time.
  void record_clearance(FeederId feeder, TimePoint time);
  /// Moves every later time to limit. A breaker that has failed stays so.
  void limit_times(TimePoint limit);

  /// Whether a failure at the time is neither recorded nor cleared.
  bool is_new_failure(FeederId feeder, TimePoint time) const;
  /// Without retired feeders.
  BreakerFailures list_failures(const GridModel& model) const;

  RAS_FIELDS(entries_)

 private:
  struct Entry {
    TimePoint failed_at{};
    TimePoint cleared_at{};

    bool has_failed() const { return failed_at > cleared_at; }
    RAS_FIELDS(failed_at, cleared_at)
  };

  std::map<FeederId, Entry> entries_;
};

}  // namespace ras
