#pragma once

// Conditions under which the controller's view is incomplete for a moment, so a make-up must wait.

#include "controller/backup_shed/shed_demand.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Whether an event of the demand was reported only after a later event, which is still live. The
/// substations have then shed for the later one from the demand's own targets.
bool has_live_overtaking_event(const EventRegistry& registry, const ShedDemand& demand,
                               TimePoint now);

/// Those of feeders that opened with a loss which is open against the demand's table, and is not
/// committed yet. They are probably its targets, which the combined entry counts only once.
std::vector<FeederId> list_missed_event_openings(const ControllerContext& context,
                                                 const EventRegistry& registry,
                                                 const ShedDemand& demand,
                                                 std::vector<FeederId> feeders);

}  // namespace ras
