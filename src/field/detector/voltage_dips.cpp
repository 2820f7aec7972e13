#include "field/detector/voltage_dips.hpp"

#include <algorithm>
#include <cmath>

#include "field/detector/detector_parameters.hpp"

namespace ras {
namespace {

/// The usual threshold of a voltage dip.
constexpr double max_dip_share = 0.9;

}  // namespace

void VoltageDips::add_voltage(double voltage, double power_mw, Duration received_at) {
  const bool is_in_dip = dip_ && dip_->ended_at == Duration::max();
  if (std::abs(voltage) >= max_dip_share * normal_voltage_ ||
      (is_in_dip && received_at - dip_->started_at > DetectorParameters::max_dip_time)) {
    normal_voltage_ = std::abs(voltage);
    if (is_in_dip) {
      dip_->ended_at = std::min(received_at, dip_->started_at + DetectorParameters::max_dip_time);
    }
  } else if (dip_ &&
             (is_in_dip || received_at - dip_->ended_at < DetectorParameters::min_recovery_time)) {
    dip_->ended_at = Duration::max();
  } else {
    dip_ = {.started_at = received_at, .pre_fault_mw = power_mw};
  }
}

std::optional<double> VoltageDips::find_pre_fault_mw(Duration time) const {
  return dip_ && std::min(dip_->ended_at, dip_->started_at + DetectorParameters::max_dip_time) >=
                     time
             ? std::optional(dip_->pre_fault_mw)
             : std::nullopt;
}

}  // namespace ras
