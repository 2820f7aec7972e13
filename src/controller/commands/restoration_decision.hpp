#pragma once

#include "controller/tracking/event_registry.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// Throws InputError, naming the member and its value.
void validate_named_feeders(const GridModel& model, const RestoreFeeders& restoration);

/// The leader's refusal of a valid restoration, or the feeders that it is to close.
CommandResult decide_restoration(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::ColdStart>& context,
    const EventRegistry& registry, const RestoreFeeders& restoration, TimePoint requested_at,
    TimePoint now);

}  // namespace ras
