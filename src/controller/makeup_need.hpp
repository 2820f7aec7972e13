#pragma once

// What an episode may still need from a make-up.

#include "controller/context.hpp"
#include "controller/event_summary.hpp"

namespace ras {

/// Whether the substations shed from the episode's recorded version. The local default has a margin
/// of its own and no measured loads to match, so its episodes have no make-up.
bool uses_real_version(std::span<const EventPointer> episode);

/// The targets and replacements that are neither known to be open nor excluded, in ascending order.
std::vector<FeederId> list_unresolved_targets(const ControllerContext& context,
                                              const EpisodeSummary& summary);

/// The feeders that under-frequency stages have opened during the episode, and whose load its table
/// did not count on shedding; in ascending order. Telemetry shows them before a repeated
/// confirmation does.
std::vector<FeederId> list_underfrequency_feeders(const ControllerContext& context,
                                                  const EpisodeSummary& summary,
                                                  const TableDetails& details);

/// The feeders of a committed make-up that are no longer needed, because targets that the order
/// replaces have opened after all. Their load does not exceed that of those targets, unless every
/// one has opened. In ascending order; empty for a manual shed.
std::vector<FeederId> find_surplus_feeders(const ControllerContext& context,
                                           const TripOrder& order);

}  // namespace ras
