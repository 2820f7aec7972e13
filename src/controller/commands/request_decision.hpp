#pragma once

#include "controller/tracking/event_registry.hpp"

namespace ras {

/// Checks the values of a request against the model. Throws InputError, naming the field.
void validate_request(const GridModel& model, const OperatorRequest& request);

/// The leader's decision on a valid request. If the status is committed, the request is to be
/// proposed with this result; ReplicatedState then checks the settings revision.
CommandResult decide_request(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Accounts, uses::Upgrade,
                    uses::ColdStart>& context,
    const EventRegistry& registry, const OperatorRequest& request, TimePoint now);

}  // namespace ras
