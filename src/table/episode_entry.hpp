#pragma once

// How an episode's events become the inputs of the entry rule.

#include "protocol/messages.hpp"
#include "table/arming_table.hpp"

namespace ras {

/// Whether the last event of an episode's prefix is handled by the local default: the episode
/// pins it, has outlived its table, or includes an element that the table has out of service.
/// common is that of the episode's table, or nullptr if the node lacks the table.
bool uses_default_table(std::span<const EventRecord> prefix, const CommonSection* common);

/// Replaces contingencies with those of the events.
void list_contingencies(std::span<const EventRecord> events,
                        std::vector<ContingencyId>& contingencies);
/// The input of that version's entry rule: list_contingencies, and for the local default also the
/// events' standing contingencies.
void list_entry_contingencies(Version version, std::span<const EventRecord> events,
                              std::vector<ContingencyId>& contingencies);

}  // namespace ras
