#pragma once

#include <array>
#include <optional>

#include "base/time.hpp"

namespace ras {

/// Estimates how often a device scans an analogue input, from the times of its new values.
class ScanEstimator {
 public:
  /// Call it for each new value, and not for a retransmission. received_at is monotonic.
  void add_scan(Duration received_at);
  /// Absent unless most of the recent intervals agree, which a deadband can prevent.
  std::optional<Duration> find_interval() const;

 private:
  std::optional<Duration> scanned_at_;
  /// The newest is the last.
  std::array<Duration, 7> intervals_{};
};

/// The time after one scan at which the next is overdue.
constexpr Duration compute_scan_timeout(Duration interval) {
  return interval + interval / 10;
}

}  // namespace ras
