#pragma once

// Why degraded substations shed intervals that fit together.
//
// A layout is a local default's stack less the gaps of the last table. A report that names no table
// states its detector's layout, and the summed loss at which its own interval starts. A substation
// with another layout sheds no share for it. So whatever a node has missed, the shares are too few
// and never too many, and the frequency loop supplies the rest.

#include "scheme/protocol/messages.hpp"

namespace ras {

/// DefaultStart::start_kw omits the losses of this time before its event, since they can still be
/// in flight. Each substation adds those that it has counted.
inline constexpr Duration default_start_lag = 1s;

/// No node uses a table for such a report; see protocol/roster_messages.hpp.
inline bool names_roster(const EventRecord& event) {
  return event.default_start && event.default_start->roster_start;
}

/// The amounts of the gaps follow the load from table to table, so only their positions count.
std::uint32_t compute_layout_id(const TableId& default_table, std::span<const StackGap> gaps = {});

}  // namespace ras
