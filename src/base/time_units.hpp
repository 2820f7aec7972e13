#pragma once

// Times as the plain numbers of records, reports and formulas.

#include <cstdint>

#include "base/time.hpp"

namespace ras {

/// Since the Unix epoch.
inline std::int64_t to_microseconds(TimePoint time) {
  return time.time_since_epoch().count();
}

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

inline double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace ras
