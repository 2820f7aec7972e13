#pragma once

#include "controller/state/history.hpp"

namespace ras {

/// Release 0.1 had no timing settings.
inline constexpr EpisodeTiming first_release_timing{10s, 2s, 400ms};

/// Sets the episode and the entry of an event that release 0.1 stamped, by that release's rule, so
/// that a replay of its log gives what was shed. previous is the real event before it, or null.
/// Returns false, and changes nothing, for any other event, and if the local default that the event
/// used has been replaced by one of shares.
bool assign_released_episode(StoredEvent& event, const StoredEvent* previous,
                             const History& history, DecodedTableCache& decoded_tables);

}  // namespace ras
