#pragma once

#include "base/time.hpp"

namespace ras {

/// Limits how often something happens. A correction of the clock never suspends it.
class RateLimit {
 public:
  explicit RateLimit(Duration interval) : interval_(interval) {}

  bool is_due(TimePoint now) const { return now >= last_at_ + interval_ || now < last_at_; }
  /// Returns whether the interval has passed, and if so starts the next one.
  bool try_acquire(TimePoint now) {
    if (!is_due(now)) {
      return false;
    }
    last_at_ = now;
    return true;
  }
  void restart(TimePoint now) { last_at_ = now; }
  void reset() { last_at_ = {}; }

 private:
  Duration interval_;
  TimePoint last_at_{};
};

}  // namespace ras
