#pragma once

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

enum class OpeningCause : std::uint8_t {
  none,      ///< The breaker is closed.
  trip,      ///< A command of the substation took it from closed to open.
  local,     ///< No command is known: a crew or the feeder's own protection.
  unproven,  ///< It was commanded, but its position was unknown for over max_position_gap.
};

/// An opening is attributed to a command only if the position was unknown for at most this long.
inline constexpr Duration max_position_gap = 5s;
/// The ledger's and the substation's times of one opening differ by at most this.
inline constexpr Duration opening_time_tolerance = 2s;

/// What a substation knows of why a breaker is open.
struct BreakerOpening {
  FeederId feeder = 0;
  OpeningCause cause = OpeningCause::none;
  /// When the first open position was received.
  TimePoint opened_at{};
  /// Until this time, the substation has followed the position with no restart.
  TimePoint known_at{};

  RAS_FIELDS(feeder, cause, opened_at, known_at)
};

}  // namespace ras
