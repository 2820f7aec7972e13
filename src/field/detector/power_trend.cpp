#include "field/detector/power_trend.hpp"

#include <algorithm>

#include "base/time_units.hpp"
#include "field/detector/detector_parameters.hpp"

namespace ras {
namespace {}  // namespace

void PowerTrend::restart_trend(double power_mw, Duration time) {
  scans_.fill({power_mw, time});
}

void PowerTrend::add_value(double power_mw, Duration received_at) {
  if (power_mw != scans_.back().power_mw &&
      received_at - scans_.back().received_at >= DetectorParameters::min_slope_interval) {
    scans_ = {scans_[1], scans_[2], {power_mw, received_at}};
  }
}

double PowerTrend::compute_fall_rate(Duration now) const {
  const auto& [first, second, third] = scans_;
  const Duration interval = third.received_at - second.received_at;
  if (first.power_mw <= second.power_mw || second.power_mw <= third.power_mw ||
      now - third.received_at > 2 * interval + DetectorParameters::min_slope_interval) {
    return 0;
  }
  const double earlier_rate =
      (first.power_mw - second.power_mw) / to_seconds(second.received_at - first.received_at);
  const double rate = (second.power_mw - third.power_mw) / to_seconds(interval);
  // A fall that slows, as a filtered step does, slows again by the same factor.
  return std::min(earlier_rate, rate * rate / earlier_rate);
}

}  // namespace ras
