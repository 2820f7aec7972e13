#pragma once

#include <cstdint>
#include <string>

namespace ras::sim::deterministic {

enum class FaultMix : std::uint8_t {
  /// Faults of many kinds, on any node and mostly at any time.
  broad,
  /// A few fault patterns, each repeated around most groups of losses.
  focused,
  /// No fault of the scheme, but run-downs, supply returns, oscillations and phase jumps, on meters
  /// with filters and noise.
  disturbed,
  /// Broad or focused, on a grid with export plants whose units the scheme may trip.
  units,
  /// A split of the WAN, or no quorum, for ten minutes.
  split,
  /// Starved and briefly paused nodes of every role, and storms of up to 100 losses.
  overload,
};

/// The text of a random scenario: groups of losses under faults, most of them followed by a
/// restoration. Its grid is small, or with is_rated the rated one.
std::string generate_scenario(std::uint64_t seed, FaultMix mix, bool is_rated = false);

}  // namespace ras::sim::deterministic
