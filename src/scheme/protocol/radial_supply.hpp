#pragma once

// A table sizes a radial line's entry for the topology of its snapshot. A detector sees later
// switching first, so it states in EventRecord::lost_supply_kw what the main island has really
// lost.

#include "base/ids.hpp"
#include "scheme/protocol/messages.hpp"

namespace ras {

/// From a radial line's report until the last report of a supply behind it that is the same loss.
/// That supply's power vanishes behind a closed breaker, which takes a delay and a scan to detect.
inline constexpr Duration max_separation_delay = 1500ms;

/// A line between the main island and an area with supply, to which at most one branch is closed.
struct RadialSupply {
  ContingencyId line = 0;
  /// Its power is negative while it supplies the main island.
  bool is_reversed = false;
  /// In the snapshot.
  bool is_open = false;
  std::int32_t supply_kw = 0;
  /// The other lines between that area and the main island.
  std::vector<ContingencyId> parallel_lines;
  /// Whether such a branch is no contingency.
  bool has_unmonitored_parallel = false;
  /// Whether the local default sheds for it as for a supply.
  bool is_default_supply = false;

  double convert_to_supply_kw(std::int32_t flow_kw) const {
    return is_reversed ? -static_cast<double>(flow_kw) : flow_kw;
  }

  bool operator==(const RadialSupply&) const = default;
  RAS_FIELDS(line, is_reversed, is_open, supply_kw, parallel_lines, has_unmonitored_parallel,
             is_default_supply)
};

/// Null unless supplies, which are in ascending order of line, list the line.
inline const RadialSupply* find_radial_supply(std::span<const RadialSupply> supplies,
                                              ContingencyId line) {
  const auto found = std::ranges::lower_bound(supplies, line, {}, &RadialSupply::line);
  return found != supplies.end() && found->line == line ? &*found : nullptr;
}

}  // namespace ras
