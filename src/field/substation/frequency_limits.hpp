#pragma once

// What the functions that act on a substation's own frequency assume of its meter.

#include "base/time.hpp"
#include "field/substation/substation_parameters.hpp"

namespace ras {

/// Whether two new values that arrive interval apart show such a scan, allowing for jitter.
constexpr bool is_fast_scan(Duration interval) {
  return interval <= SubstationParameters::max_frequency_scan * 6 / 5;
}

}  // namespace ras
