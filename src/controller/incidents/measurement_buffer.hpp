#pragma once

#include <deque>

#include "arming/estimation/telemetry_store.hpp"
#include "controller/state/trace_records.hpp"
#include "controller/types/live_measurements.hpp"

namespace ras {

/// The last two minutes of the telemetry. Which branches an incident will load is not known
/// beforehand, so it has all of them.
class MeasurementBuffer {
 public:
  /// Takes a frame if one is due, and returns whether it has.
  bool add_frame(const TelemetryStore& telemetry, TimePoint now);

  /// Each is oldest first.
  const std::deque<MeasurementFrame>& get_frames() const { return frames_; }
  const std::deque<FrequencySample>& get_frequencies() const { return frequencies_; }
  /// In the order of their reception.
  const std::deque<Switching>& get_switchings() const { return switchings_; }

 private:
  enum class Position : std::uint8_t { unknown, closed, open };

  /// Returns the point's value, or NaN, and records a change of its position.
  float read_point(const TelemetryStore& telemetry, PointId point, ElementKind kind, TimePoint now);
  void add_frequencies(const TelemetryStore& telemetry, TimePoint now);

  std::deque<MeasurementFrame> frames_;
  std::deque<FrequencySample> frequencies_;
  std::deque<Switching> switchings_;
  /// In the latest frame; by PointKind up to branch_to, and then by PointId::index.
  std::array<std::vector<Position>, 4> positions_;
  Duration max_value_age_ = get_max_value_age();
};

}  // namespace ras
