#pragma once

#include "controller/state/history.hpp"
#include "scheme/protocol/episode_entry.hpp"

namespace ras {

/// Its results stay valid for as long as it exists.
TableFinder make_table_finder(const History& history, DecodedTableCache& decoded_tables);

/// list_contingencies() without the units that the scheme tripped, whose loss has no entry.
std::vector<ContingencyId> list_uncommanded_contingencies(std::span<const EventRecord> events);

/// The targets of the prefix's last event alone.
PrefixEntry compute_event_targets(const EventLog& log, const EventPrefix& prefix,
                                  const History& history, DecodedTableCache& decoded_tables);

/// The StoredEvent::deferred_mw that assign_episode gives the prefix's last event.
double compute_deferred_mw(const EventPrefix& prefix, const History& history,
                           DecodedTableCache& decoded_tables);

/// Sets the event's episode, entry and carried events. previous is the real event before it, or
/// null.
void assign_episode(StoredEvent& event, const StoredEvent* previous, const EventLog& log,
                    const EventPrefix& prefix, const History& history,
                    DecodedTableCache& decoded_tables);

}  // namespace ras
