#pragma once

#include "base/points.hpp"
#include "field/scan_estimator.hpp"

namespace ras {

/// Measures how often the frequency meter scans, from the times of its different values.
///
/// A deadband makes a fast meter publish slowly, and nothing makes a slow one publish fast. So
/// successive short intervals outweigh long ones, however regular those are.
class FrequencyScan {
 public:
  /// received_at is monotonic.
  void observe(const PointSample& frequency, Duration received_at);
  /// Absent until the values have changed often enough.
  std::optional<Duration> get_interval() const { return interval_; }
  /// Whether the measured interval is over max_frequency_scan.
  bool is_slow() const;

 private:
  ScanEstimator scans_;
  std::optional<Duration> interval_;
  float value_hz_ = 0;
  std::optional<Duration> changed_at_;
  Duration previous_interval_ = Duration::max();
  /// Until this time, long intervals are taken for a deadband.
  Duration fast_until_ = Duration::min();
};

}  // namespace ras
