#include "detector/signal_qualifier.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/timing.hpp"

namespace ras {
namespace {

constexpr float max_residual_flow_mw = 0.5F;
/// A contact seen closed this recently has moved now, whatever the relay's clock says.
constexpr Duration max_sample_interval = 2500ms;
constexpr Duration disagreement_alarm_duration = 5s;

}  // namespace

std::optional<Detection> SignalQualifier::qualify(const PointSample& sample,
                                                  std::uint32_t covered_count,
                                                  TimePoint received_at, bool is_time_confirmed) {
  is_unqualified_ = false;
  if (!sample.is_valid) {
    return std::nullopt;
  }
  if (sample.is_closed) {
    closed_count_ = sample.operation_count;
    last_closed_at_ = received_at;
    // After a counter reset, the next trip would have the ID of a closed event and be dropped.
    if (closed_count_ < std::max(covered_count, reported_count_)) {
      last_disagreement_at_ = received_at;
    }
    return std::nullopt;
  }
  if (!(std::abs(sample.value) <= max_residual_flow_mw) ||
      sample.operation_count <= closed_count_) {
    is_unqualified_ = true;
    last_disagreement_at_ = received_at;
    return std::nullopt;
  }
  if (sample.operation_count <= std::max(covered_count, reported_count_)) {
    return std::nullopt;
  }
  reported_count_ = sample.operation_count;
  Detection detection{{sample.point.index, sample.operation_count}, sample.measured_at};
  // A relay's time may precede the receipt by as long as the contact was not seen closed.
  const bool is_too_early = sample.measured_at < last_closed_at_ - timing::trip_deadline &&
                            last_closed_at_ <= received_at &&
                            received_at - last_closed_at_ < max_sample_interval;
  const bool is_too_late = sample.measured_at > received_at + timing::trip_deadline;
  if (is_time_confirmed && (is_too_early || is_too_late)) {
    detection.detected_at = received_at;
    last_disagreement_at_ = received_at;
  }
  return detection;
}

bool SignalQualifier::has_disagreement(TimePoint now) const {
  return std::chrono::abs(now - last_disagreement_at_) < disagreement_alarm_duration;
}

}  // namespace ras
