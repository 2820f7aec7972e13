#pragma once

#include <optional>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace ras {

enum class OpeningCause : std::uint8_t {
  none,      ///< The breaker is closed.
  trip,      ///< A trip command of the substation is proven to be its last operation.
  local,     ///< It was observed to open with no command: a crew or the feeder's own protection.
  unproven,  ///< It can have operated unobserved.
};

/// The ledger's and the substation's times of one opening differ by at most this.
inline constexpr Duration opening_time_tolerance = 2s;

/// Identifies one opening of a breaker for as long as its substation observes it without
/// interruption. An operator's confirmation names it.
using OpeningId = std::uint64_t;
inline constexpr OpeningId no_opening_id = 0;

/// What a substation knows of why a breaker is open.
struct BreakerOpening {
  FeederId feeder = 0;
  OpeningCause cause = OpeningCause::none;
  /// When the first open position was received.
  TimePoint opened_at{};
  /// When the latest open position was received.
  TimePoint known_at{};
  /// Set while the opening can be the scheme's, has no proof, and has a valid position.
  OpeningId id = no_opening_id;
  /// Present if a trip command is the last operation that the substation knows of: the feeder's
  /// load before that command, or 0 if it is unknown.
  std::optional<float> tripped_load_mw;

  RAS_FIELDS(feeder, cause, opened_at, known_at, id, tripped_load_mw)
};

}  // namespace ras
