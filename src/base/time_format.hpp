#pragma once

#include <fmt/chrono.h>

#include "base/time.hpp"

namespace ras {

/// "2027-01-08T02:43:40.123456Z".
inline std::string format_utc_time(TimePoint time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z",
                     fmt::gmtime(std::time_t{seconds.time_since_epoch().count()}),
                     (time - seconds).count());
}

}  // namespace ras
