#pragma once

#include "field/point_map.hpp"
#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/node_clock.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

/// Meters stamp their samples by their own clock, and the controllers compare those times with the
/// scheme's. The two differ after a leap second or with a wrong time source.
class EquipmentClock {
 public:
  /// Translates each time that is implausible for samples received at received_at. The newest
  /// sample so far was measured when it arrived, so one that is only repeated still ages.
  void translate_times(std::span<PointSample> samples, const NodeClock& clock,
                       TimePoint received_at) {
    const Duration monotonic = clock.get_monotonic(received_at);
    for (const PointSample& sample : samples) {
      if (sample.measured_at > newest_measured_at_) {
        newest_measured_at_ = sample.measured_at;
        newest_received_at_ = monotonic;
      }
    }
    for (PointSample& sample : samples) {
      PointTime& point = points_.find_or_add(sample.point, {sample.measured_at});
      if (sample.measured_at != point.measured_at) {
        point = {sample.measured_at, monotonic};
      }
      const Duration age = received_at - sample.measured_at;
      if (clock.is_confirmed() && sample.measured_at != TimePoint{} &&
          (age < -timing::event_life ||
           age > timing::scale_to_telemetry(SubstationParameters::max_equipment_sample_age))) {
        sample.measured_at = received_at - (monotonic - newest_received_at_) -
                             (newest_measured_at_ - sample.measured_at);
        // No delay explains such a lag: this meter has another clock, or its clock has stepped
        // back.
        if (point.changed_at && clock.get_time(*point.changed_at) - sample.measured_at >
                                    SubstationParameters::max_meter_delay) {
          sample.measured_at = clock.get_time(*point.changed_at);
        }
      }
    }
  }

 private:
  struct PointTime {
    /// By the meter's clock.
    TimePoint measured_at{};
    /// When a new measured_at last arrived. Monotonic.
    std::optional<Duration> changed_at;
  };

  PointMap<PointTime> points_;
  TimePoint newest_measured_at_{};
  /// Monotonic.
  Duration newest_received_at_{};
};

}  // namespace ras
