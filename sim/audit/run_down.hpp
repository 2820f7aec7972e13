#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace ras::sim::audit {

/// The physical course of a supply whose power falls linearly to 0.
struct RunDown {
  TimePoint started_at{};
  Duration duration{};
  double power_kw = 0;
  TimePoint returned_at = TimePoint::max();

  /// As if the supply did not return.
  double compute_output_kw(TimePoint time) const {
    return power_kw * std::clamp(1 - 1.0 * (time - started_at) / duration, 0.0, 1.0);
  }
};

}  // namespace ras::sim::audit
