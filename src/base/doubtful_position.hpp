#pragma once

// One Quality can cover both a feeder's power and its position, so that a failed meter invalidates
// both. The sample then stays invalid, but its value says that the bay's device is in service and
// reads closed. The value of an invalid sample has no other use.

#include <limits>

#include "base/points.hpp"

namespace ras {

inline constexpr float doubtfully_closed_value = std::numeric_limits<float>::infinity();

inline bool is_doubtfully_closed(const PointSample& sample) {
  return !sample.is_valid && sample.value == doubtfully_closed_value;
}

}  // namespace ras
