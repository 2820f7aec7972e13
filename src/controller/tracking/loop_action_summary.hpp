#pragma once

// Views that join the loops' actions with their trips, and with the episodes that they replace.

#include "controller/tracking/event_summary.hpp"

namespace ras {

/// By feeder: the stored record of the action's command. An opening outranks a failure.
std::map<FeederId, TripRecord> collect_action_trips(const History& history,
                                                    const LoopAction& action);

std::vector<const LoopAction*> list_replacements(const History& history,
                                                 std::span<const EventPointer> episode);

/// The summary of the episode, with the replacements of its failed commands among its make-up and
/// its trips.
EpisodeSummary summarize_with_replacements(const History& history,
                                           std::span<const EventPointer> episode);

}  // namespace ras
