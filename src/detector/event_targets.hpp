#pragma once

// What a detector computes from its table about the feeders of an event. Each function takes the
// event's episode up to and including it.

#include "field/table_store.hpp"
#include "protocol/routing.hpp"

namespace ras {

/// Returns nullopt if the episode's table is missing or every substation uses its local default.
std::optional<std::vector<FeederId>> compute_entry(std::span<const EventRecord> prefix,
                                                   const TableStore& tables);

/// entry is the result of compute_entry for the same prefix.
UnicastTargets compute_unicast_targets(std::span<const EventRecord> prefix,
                                       std::span<const FeederId> entry, const TableStore& tables);

}  // namespace ras
