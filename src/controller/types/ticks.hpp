#pragma once

#include "base/time.hpp"

namespace ras::ticks {

/// The period of reports in the last 80 ms before their deadline.
inline constexpr Duration report = 2ms;
/// The period of a controller's urgent work, while it has any: reports, pushes and orders.
inline constexpr Duration fast = 5ms;
/// The period of everything else. Ticks fall on multiples of it, and so do the snapshot times.
inline constexpr Duration slow = 50ms;

}  // namespace ras::ticks
