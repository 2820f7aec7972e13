#pragma once

// What a detector computes from its table about the feeders of an event. Each function takes the
// event's episode up to and including it, and returns nullopt if the episode's table is missing or
// every substation uses its local default.

#include "field/table_store.hpp"
#include "protocol/routing.hpp"

namespace ras {

std::optional<std::vector<FeederId>> compute_entry(std::span<const EventRecord> prefix,
                                                   const TableStore& tables);

std::optional<UnicastTargets> compute_unicast_targets(std::span<const EventRecord> prefix,
                                                      const TableStore& tables);

}  // namespace ras
