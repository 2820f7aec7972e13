#include "controller/request_submission.hpp"

#include "base/errors.hpp"
#include "controller/commands/request_decision.hpp"
#include "controller/state/model_history.hpp"

namespace ras {
namespace {

void override_recovery(ControllerComponents& components, OperatorRequest request) {
  components.raft_node.force_recovery();
  request.command = OverrideRecovery{components.index};
  components.override_journal.add_request(request);
}

}  // namespace

void submit_request(ControllerComponents& components, OperatorRequest request, Duration monotonic) {
  const TimePoint now = components.clock.get_time(monotonic);
  request.attribution.time = components.forwarder.get_earliest_send_time(now);
  if (const auto result = components.state.find_result(request.request_id)) {
    return components.forwarder.add_answer({request.request_id, *result});
  }
  try {
    validate_request(components.get_model(), request);
  } catch (const InputError& error) {
    components.forwarder.add_answer({request.request_id, {CommandStatus::invalid, error.what()}});
    return;
  }
  auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&request.command);
  if (acknowledgement && !components.alarm_manager.is_active(acknowledgement->alarm_key)) {
    if (!components.consensus.is_caught_up || !components.consensus.leader) {
      return components.forwarder.add_answer(
          {request.request_id,
           {CommandStatus::unavailable,
            fmt::format("controller {} has not caught up with a majority", components.index)}});
    }
    request.command =
        RejectCommand{fmt::format("alarm {} is not active", acknowledgement->alarm_key)};
  } else if (acknowledgement) {
    acknowledgement->elements =
        components.alarm_manager.list_recent_elements(acknowledgement->alarm_key);
  } else if (std::holds_alternative<OverrideRecovery>(request.command)) {
    if (components.override_journal.has_request(request.request_id)) {
      return components.override_journal.add_request(request);
    }
    if (components.consensus.role == raft::NodeRole::recovering || !components.consensus.leader) {
      return override_recovery(components, std::move(request));
    }
    request.command =
        RejectCommand{fmt::format("controller {} is not recovering", components.index)};
  } else if (std::holds_alternative<EndSession>(request.command)) {
    components.override_journal.store_request(request);
  }
  resolve_rollback(components.state.get_history(), request.command);
  components.forwarder.submit_request(std::move(request), now);
  components.is_tick_requested = true;
}

}  // namespace ras
