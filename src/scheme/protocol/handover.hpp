#pragma once

// After each event, the feeders that its open events have opened carry the load of its entry.
//
// On one version that follows from the entry rule. A newer table can need more for the carried
// events, or prefer other feeders, and what an event adds to it can be open already. The event then
// also opens feeders of the carried events' part of the new entry, but only until the load is
// reached. See models/handover.pml.
//
// Each zone reaches its own part of the entry, so a substation computes its top-up from the
// sections that it holds. Relief that the newer table has only moved to another zone must not open
// twice. So a zone adds at most what the event would open there again, plus the growth of the
// carried events' load in all zones, which the common sections bound. journal/top-up.md has the
// alternatives.
//
// A zone that the carried entry has left cannot replace a target that is open already. The detector
// takes that remainder from the other zones, and substations read it from its bitmap.
//
// A table of format level 0 has one balance for all zones, which only a detector can compute.

#include "scheme/protocol/episode_entry.hpp"

namespace ras {

struct EventTargets {
  /// In ascending order.
  std::vector<FeederId> feeders;
  /// Whether TargetSelector lacks some of the feeders.
  bool has_top_up = false;
  UnitSet units;
};

enum class TopUpSource : std::uint8_t {
  /// The open events have used one version.
  none,
  own_zone,
  /// One of their tables is missing, or is of format level 0.
  detector,
};

/// For a substation. table is the content of prefix.table.
TopUpSource find_top_up_source(const EventLog& log, const EventPrefix& prefix,
                               const ArmingTable& table, const TableFinder& find_table);

/// All that the last event of the prefix opens. table is the content of prefix.table. It and the
/// results of find_table stay valid during the call. They have every zone, or one if
/// find_top_up_source returns TopUpSource::own_zone.
EventTargets list_targets(const EventLog& log, const EventPrefix& prefix, const ArmingTable& table,
                          const TableFinder& find_table);

/// The top-up that the next event on the table would open for the events up to the time, in
/// ascending order.
std::vector<FeederId> list_next_top_up(EventLog log, TimePoint time, const TableId& table,
                                       const TableFinder& find_table);

}  // namespace ras
