#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "base/time.hpp"

namespace ras {

/// Measures how often a relay scans its analogue value. A value is published only when it changes,
/// so the shortest recent interval between two changes is the scan interval, or a multiple of it.
class ScanMeter {
 public:
  ScanMeter() { intervals_.fill(Duration::max()); }

  void add_change(Duration received_at) {
    if (changed_at_) {
      std::shift_left(intervals_.begin(), intervals_.end(), 1);
      intervals_.back() = received_at - *changed_at_;
    }
    changed_at_ = received_at;
  }

  /// Duration::max() until the value has changed twice.
  Duration get_max_scan_interval() const { return std::ranges::min(intervals_); }

 private:
  std::optional<Duration> changed_at_;
  std::array<Duration, 8> intervals_{};
};

}  // namespace ras
