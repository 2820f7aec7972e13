#include "controller/estimation/branch_flows.hpp"

#include <cmath>

namespace ras {

void BranchFlows::record_scans(TimePoint now) {
  meters_.resize(telemetry_.get_model().branches.size());
  for (std::uint32_t branch = 0; branch < meters_.size(); ++branch) {
    for (const bool is_to_end : {false, true}) {
      const PointRecord& point = *telemetry_.find_point(
          {is_to_end ? PointKind::branch_to : PointKind::branch_from, branch});
      Meter& meter = meters_[branch][is_to_end ? 1 : 0];
      meter.is_working = !point.fault && point.value_at >= now - get_max_value_age();
      const Duration interval = std::chrono::abs(point.value_at - meter.scanned_at);
      if (meter.is_working && interval >= parameters_.min_scan_interval) {
        meter.earlier_mw = interval <= get_max_value_age() ? meter.latest_mw : 0;
        meter.latest_mw = std::abs(point.value);
        meter.scanned_at = point.value_at;
      }
    }
  }
}

std::vector<double> BranchFlows::list_settled_flows_mw() const {
  std::vector<double> flows_mw(meters_.size(), NAN);
  for (std::size_t branch = 0; branch < meters_.size(); ++branch) {
    for (const Meter& meter : meters_[branch]) {
      if (!meter.is_working) {
        continue;
      }
      if (meter.scanned_at < telemetry_.get_last_switching_time()) {
        flows_mw[branch] = NAN;
        break;
      }
      const double lower_mw = parameters_.bound_settled_value(meter.earlier_mw, meter.latest_mw);
      flows_mw[branch] = std::fmin(flows_mw[branch], std::max(0.0, lower_mw));
    }
  }
  return flows_mw;
}

bool BranchFlows::has_overload_reading() const {
  for (std::size_t branch = 0; branch < meters_.size(); ++branch) {
    const double rating_mw = telemetry_.get_model().branches[branch].emergency_rating_mw;
    if (rating_mw > 0 && std::ranges::any_of(meters_[branch], [&](const Meter& meter) {
          return meter.is_working && meter.latest_mw > rating_mw;
        })) {
      return true;
    }
  }
  return false;
}

}  // namespace ras
