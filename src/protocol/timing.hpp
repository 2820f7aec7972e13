#pragma once

#include "common/time.hpp"

namespace ras::timing {

/// Versions activate at multiples of this period since the epoch.
inline constexpr Duration table_period = 2s;
/// The leader takes a version's snapshot this long before its activation.
inline constexpr Duration snapshot_lead = 1400ms;
/// A push is spread over this time, since the whole table at once would overflow a detector's link.
inline constexpr Duration push_pacing = 150ms;
/// A table whose snapshot is older than this at the detection time is not used.
inline constexpr Duration table_life = 10s;
/// Nodes keep the tables whose snapshot is within this time of the newest one's.
inline constexpr Duration table_retention = table_life + table_period;
/// The longest one-way WAN delay (80 ms) plus a margin: every event has arrived by then.
inline constexpr Duration arrival_bound = 85ms;
/// Every reachable target trips within this time of the detection.
inline constexpr Duration trip_deadline = 100ms;
/// An event triggers trips until this long after its detection.
inline constexpr Duration event_life = 400ms;
/// A snapshot covers the events detected at least this long before it.
inline constexpr Duration settling_time = 600ms;

}  // namespace ras::timing
