#pragma once

// When a committed event may still change.
//
// The reports and trips of overlapping events arrive in any order, so a record is provisional for a
// few versions after its commit. Then it is final, unless its own trips contradict it. What its
// trips confirm never changes.

#include "controller/state/history.hpp"

namespace ras {

/// Whether the newest version that the event's trips name is not that of its entry.
bool is_contradicted(const StoredEvent& event);

/// Whether another report of the event's loss may replace the stored one.
bool may_replace_report(const StoredEvent& stored, const EventRecord& report,
                        const History& history);

/// Whether the event may take the episode and the entry that a change of the events gives it.
/// is_episode_kept says that an earlier event of its stored episode may not.
bool may_replace_entry(const StoredEvent& stored, const StoredEvent& revised, bool is_episode_kept,
                       const History& history);

}  // namespace ras
