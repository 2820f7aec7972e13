#pragma once

#include "history/history.hpp"

namespace ras {

/// The entry for an episode's events up to the last of prefix, or for one test event. It contains
/// earlier, the entry for the events before that one, also after a fall-back to the local default.
PrefixEntry compute_prefix_entry(std::span<const EventRecord> prefix, const PrefixEntry& earlier,
                                 const History& history, DecodedTableCache& decoded_tables);

}  // namespace ras
