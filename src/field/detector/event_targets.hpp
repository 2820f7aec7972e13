#pragma once

#include "scheme/protocol/routing.hpp"
#include "scheme/table/arming_table.hpp"

namespace ras {

/// UnicastTargets::likely_feeders. events is an EventPrefix::events for the table.
std::vector<FeederId> list_likely_feeders(const ArmingTable& table,
                                          std::span<const EventRecord> events);

}  // namespace ras
