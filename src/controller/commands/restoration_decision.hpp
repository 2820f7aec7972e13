#pragma once

#include "controller/context.hpp"
#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Throws InputError, naming the member and its value.
void validate_named_feeders(const GridModel& model, const RestoreFeeders& restoration);

/// The leader's refusal of a valid restoration, or the feeders that it is to close.
CommandResult decide_restoration(const ControllerContext& context, const EventRegistry& registry,
                                 const RestoreFeeders& restoration, TimePoint requested_at,
                                 TimePoint now);

}  // namespace ras
