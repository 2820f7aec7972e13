#pragma once

#include <memory>
#include <vector>

#include "base/time.hpp"

namespace ras {

/// The latest value of every branch and generator at one instant; NaN where none is current.
struct MeasurementFrame {
  /// A multiple of TraceSegment::power_step.
  TimePoint time{};
  std::vector<float> branch_mw;
  std::vector<float> generator_mw;
  /// A feeder or an interconnector without a current value counts with its last one. Both are NaN
  /// if none has a current value.
  float load_mw = 0;
  float import_mw = 0;
};

struct FrequencySample {
  TimePoint time{};
  float frequency_hz = 0;
};

/// What one controller measures at present. It is not replicated.
struct LiveMeasurements {
  MeasurementFrame frame;
  /// Of the main island in the last two minutes, oldest first.
  std::vector<FrequencySample> frequencies;
};

}  // namespace ras
