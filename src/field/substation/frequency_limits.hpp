#pragma once

// What the functions that act on a substation's own frequency assume of its meter.

#include "base/time.hpp"

namespace ras {

/// The slowest scan that shows a fall, and the effect of a shed, in time.
inline constexpr Duration max_frequency_scan = 250ms;
/// A step of the voltage's angle falsifies the frequency for one measuring window, of at most this.
inline constexpr Duration max_phase_jump_time = 205ms;

/// Whether two new values that arrive interval apart show such a scan, allowing for jitter.
constexpr bool is_fast_scan(Duration interval) {
  return interval <= max_frequency_scan * 6 / 5;
}

}  // namespace ras
