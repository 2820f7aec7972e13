#pragma once

// After each event, the feeders that its open events have opened carry the load of its entry.
//
// On one version that follows from the entry rule. A newer table can need more for the carried
// events, or prefer other feeders, and what an event adds to it can be open already. The event then
// also opens feeders of the carried events' part of the new entry, but only until the load is
// reached. That takes all zones of both tables, so the detector computes them and substations read
// them from its bitmap. See models/handover.pml.

#include "scheme/protocol/episode_entry.hpp"

namespace ras {

struct EventTargets {
  /// In ascending order.
  std::vector<FeederId> feeders;
  /// Whether TargetSelector lacks some of them.
  bool has_top_up = false;
};

/// All that the last event of the prefix opens. table is the content of prefix.table. It and the
/// results of find_table have every zone, and stay valid during the call.
EventTargets list_targets(const EventLog& log, const EventPrefix& prefix, const ArmingTable& table,
                          const TableFinder& find_table);

/// The top-up that the next event on the table would open for the events up to the time, in
/// ascending order.
std::vector<FeederId> list_next_top_up(EventLog log, TimePoint time, const TableId& table,
                                       const TableFinder& find_table);

}  // namespace ras
