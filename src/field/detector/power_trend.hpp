#pragma once

#include <array>

#include "base/time.hpp"

namespace ras {

/// How fast one relay's analogue value is falling. Times are those of InputHistory.
class PowerTrend {
 public:
  /// The value was still power_mw at the time, so a fall is measured from there.
  void restart_trend(double power_mw, Duration time);
  void add_value(double power_mw, Duration received_at);
  /// In MW per second. It is 0 unless the value has fallen in each of its last two changes, and the
  /// next is not overdue, so a single step is never extrapolated.
  double compute_fall_rate(Duration now) const;

 private:
  struct Scan {
    double power_mw = 0;
    Duration received_at{};
  };

  /// The newest is the last.
  std::array<Scan, 3> scans_{};
};

}  // namespace ras
