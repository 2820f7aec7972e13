#pragma once

// What the outcomes of all kinds of field command are derived from.

#include "controller/commands/command_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/types/context.hpp"

namespace ras {

/// The state of a command that is no longer in progress and has not completed.
inline CommandState classify_failure(const CommandOutcome& outcome) {
  if (!outcome.unconfirmed_feeders.empty()) {
    return CommandState::unconfirmed;
  }
  return outcome.operated_feeders.empty() ? CommandState::failed : CommandState::partial;
}

/// Whether a confirmation of a command since the time may still be on its way.
inline bool may_still_confirm(const EstimateContext& context, ActuatorId actuator, TimePoint since,
                              TimePoint now,
                              Duration timeout = CommandParameters::confirmation_timeout) {
  const SubstationId substation = get_actuator_substation(context.get_model(), actuator);
  return !context.estimator.nodes.is_live(substation, now) ||
         context.estimator.nodes.get_resumption_time(substation) > std::max(since, now - timeout);
}

}  // namespace ras
