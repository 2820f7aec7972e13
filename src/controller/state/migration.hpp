#pragma once

// Converts what release 0.1 logged. The data of release 0.2 needs no conversion: later releases
// only append members.
//
// The conversion runs as each entry is applied, and not once on the store: release 0.1 stored no
// commit index, so a controller cannot tell by itself which of its entries are final. The first new
// table causes a snapshot, after which no such entry is read again.
//
// Invariant: a replay of that release's log gives the state of that release's snapshot, since one
// replica can have the log and another the snapshot.

#include "controller/state/history.hpp"
#include "controller/state/log_command.hpp"

namespace ras {

inline bool is_first_release_report(const EventRecord& report) {
  return report.stored_episode_start != TimePoint{};
}

/// The current form of a command of release 0.1; nullopt if the command has that form already.
/// latest_order_at is when the state's latest trip order was issued.
std::optional<LogCommand> migrate_command(const LogCommand& command, const History& history,
                                          TimePoint latest_order_at);

/// Sets the episode and the entry of an event that release 0.1 stamped, by that release's rule, so
/// that a replay of its log gives what was shed. previous is the real event before it, or null.
/// Returns false, and changes nothing, for any other event, and if the local default that the event
/// used has been replaced by one of shares.
bool migrate_episode(StoredEvent& event, const StoredEvent* previous, const History& history,
                     DecodedTableCache& decoded_tables);

}  // namespace ras
