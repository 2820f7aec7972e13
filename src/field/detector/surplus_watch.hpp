#pragma once

#include <algorithm>
#include <limits>

#include "base/time.hpp"
#include "field/detector/detector_parameters.hpp"

namespace ras {

/// Decides from the controllers' frequency whether a supply's return has left a surplus. If the
/// dispatch or a restoration has absorbed it, the next loss of that supply needs its own shed, and
/// a report of the return would cancel that. Times are monotonic.
class SurplusWatch {
 public:
  explicit SurplusWatch(Duration returned_at) : returned_at_(returned_at) {}

  /// deviation_pu is the frequency's excess over nominal, as a share of nominal.
  void add_frequency(double deviation_pu, Duration measured_at) {
    constexpr double min_rise_pu = 0.001;
    // The meter's clock differs a little from the detector's.
    constexpr Duration max_clock_error = 100ms;
    if (measured_at >= returned_at_ + max_clock_error) {
      has_rise_ |= deviation_pu - std::min(lowest_pu_, 0.0) >= min_rise_pu;
      lowest_pu_ = std::min(lowest_pu_, deviation_pu);
      first_at_ = std::min(first_at_, measured_at);
      last_at_ = std::max(last_at_, measured_at);
    }
  }

  /// Whether the frequency has been high or rising.
  bool has_rise() const { return has_rise_; }
  /// Whether two scans show that it has been neither.
  bool is_absorbed() const {
    return !has_rise_ && last_at_ > first_at_ &&
           last_at_ - first_at_ >= DetectorParameters::min_surplus_span;
  }

 private:
  Duration returned_at_;
  Duration first_at_ = Duration::max();
  Duration last_at_ = Duration::min();
  double lowest_pu_ = std::numeric_limits<double>::max();
  bool has_rise_ = false;
};

}  // namespace ras
