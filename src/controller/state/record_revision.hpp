#pragma once

// When the derived part of a committed event changes: its chosen report, its episode and its entry.
//
// They follow the statements, in whatever order those arrive, and never depart from what the
// substations have stated. Below format level 1 there are no selections, and a record is instead
// final a few versions after its commit, unless its own trips contradict it.

#include "controller/state/history.hpp"

namespace ras {

/// Whether the newest version that the substations have stated is not that of its entry.
bool is_contradicted(const StoredEvent& event);

/// Whether another report of the event's loss may replace the stored one.
bool may_replace_report(const StoredEvent& stored, const EventRecord& report,
                        const History& history);

/// Whether the event may take the episode and the entry that a change of the events gives it.
/// is_episode_kept says that an earlier event of its stored episode may not.
bool may_replace_entry(const StoredEvent& stored, const StoredEvent& revised, bool is_episode_kept,
                       const History& history);

}  // namespace ras
