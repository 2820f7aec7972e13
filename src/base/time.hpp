#pragma once

#include <chrono>

namespace ras {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;
/// Time since the Unix epoch. On a node this is the disciplined time of protocol/node_clock.hpp.
using TimePoint = std::chrono::sys_time<Duration>;

/// The deadline of a state machine that has no timer pending.
inline constexpr TimePoint no_deadline = TimePoint::max();

inline TimePoint read_wall_clock() {
  return std::chrono::time_point_cast<Duration>(std::chrono::system_clock::now());
}

/// Time since an arbitrary origin; never steps.
inline Duration read_monotonic_clock() {
  return std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

}  // namespace ras
