#include "controller/commands/request_decision.hpp"

#include <cmath>

#include "base/errors.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/commands/manual_shed_selection.hpp"
#include "controller/commands/restoration_decision.hpp"
#include "controller/upgrade/upgrade_coordinator.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_name_size = 256;
constexpr std::size_t max_comment_size = 2048;

void check_text(std::string_view field, const std::string& text, std::size_t min_size,
                std::size_t max_size) {
  if (text.size() < min_size || text.size() > max_size) {
    throw InputError("{} has {} bytes; expected {} to {}", field, text.size(), min_size, max_size);
  }
}

void check_index(std::string_view field, std::optional<std::uint32_t> index, std::size_t count) {
  if (index && *index >= count) {
    throw InputError("{} is {}; expected less than {}", field, *index, count);
  }
}

CommandResult refuse(std::string message) {
  return {CommandStatus::refused, std::move(message)};
}

CommandResult decide_cancellation(const History& history, std::uint64_t command_id) {
  const auto action = history.find_command(command_id);
  if (!action) {
    return {CommandStatus::invalid, fmt::format("command {} is not stored", command_id)};
  }
  const FieldCommand& command = *action->field_command;
  if (command.kind == FieldCommandKind::functional_test) {
    return refuse(
        fmt::format("command {} is a functional test, which operates no breaker", command_id));
  }
  return command.outcome.state == CommandState::in_progress || command.cancelled_at
             ? CommandResult{}
             : refuse(fmt::format("command {} has ended, and gives no more orders", command_id));
}

CommandResult decide_clearance(const StateContext& context, const ClearBreakerFailures& clearance) {
  const BreakerFailures failures = context.state.list_breaker_failures();
  for (const ActuatorId actuator : clearance.actuators) {
    if (!failures.contains(actuator)) {
      return refuse(
          fmt::format("{} ({}) has no breaker failure; nothing was cleared", to_string(actuator),
                      actuator.is_unit()
                          ? context.get_model()
                                .substations[get_actuator_substation(context.get_model(), actuator)]
                                .name
                          : context.get_model().feeders[actuator.index].name));
    }
  }
  return {};
}

CommandResult decide_functional_test(const StateContext& context, TimePoint now) {
  const TestOrder& running = context.state.get_orders().test;
  const auto has_ended = [&](const auto& action) {
    return action->result.test_event == running.event && action->field_command &&
           action->field_command->outcome.state != CommandState::in_progress;
  };
  return now < running.detected_at + CommandParameters::test_duration &&
                 std::ranges::none_of(context.get_history().actions, has_ended)
             ? refuse(fmt::format("functional test {} is still running", to_string(running.event)))
             : CommandResult{};
}

}  // namespace

void validate_request(const GridModel& model, const OperatorRequest& request) {
  check_text("request_id", request.request_id, 1, max_name_size);
  check_text("user", request.attribution.user, 1, max_name_size);
  check_text("comment", request.attribution.comment, 0, max_comment_size);
  const OperatorCommand& command = request.command;
  if (const auto* const change = std::get_if<ChangeSettings>(&command)) {
    validate_settings(model, change->settings);
  } else if (const auto* const test = std::get_if<StartFunctionalTest>(&command)) {
    check_index("contingency", test->contingency, model.contingencies.size());
    if (model.contingencies[test->contingency].is_retired) {
      throw InputError("contingency {} is retired", test->contingency);
    }
  } else if (const auto* const shed = std::get_if<ShedManually>(&command)) {
    check_index("zone", shed->zone, model.zones.size());
    for (const FeederId feeder : shed->feeders) {
      check_index("feeders", feeder, model.feeders.size());
    }
    if (!std::isfinite(shed->load_mw) || shed->load_mw <= 0) {
      throw InputError("load_mw is {}; expected a positive number", shed->load_mw);
    }
  } else if (const auto* const restoration = std::get_if<RestoreFeeders>(&command)) {
    check_index("zone", restoration->zone, model.zones.size());
    validate_named_feeders(model, *restoration);
  } else if (const auto* const clearance = std::get_if<ClearBreakerFailures>(&command)) {
    for (const ActuatorId actuator : clearance->actuators) {
      check_index(actuator.is_unit() ? "units" : "feeders", actuator.index,
                  actuator.is_unit() ? model.generators.size() : model.feeders.size());
    }
  } else if (const auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&command)) {
    check_text("alarm_key", acknowledgement->alarm_key, 1, max_name_size);
  }
}

CommandResult decide_request(
    const ContextOf<uses::State, uses::Estimator, uses::Telemetry, uses::Accounts, uses::Upgrade,
                    uses::ColdStart>& context,
    const EventRegistry& registry, const OperatorRequest& request, TimePoint now) {
  if (const auto* const rejection = std::get_if<RejectCommand>(&request.command)) {
    return refuse(rejection->message);
  }
  if (context.get_history().ended_sessions->contains(request.session_id,
                                                     request.attribution.user)) {
    return refuse("the session has ended");
  }
  if (context.accounts->find_role(request.credential) != request.credential.role) {
    return refuse("a newer users.toml has revoked the credential or its role");
  }
  try {
    // The accepting controller may have had another model.
    validate_request(context.get_model(), request);
  } catch (const InputError& error) {
    return {CommandStatus::invalid, error.what()};
  }
  if (auto refusal = find_format_refusal(context, request.command)) {
    return refuse(std::move(*refusal));
  }
  if (const auto* const cancellation = std::get_if<CancelCommand>(&request.command)) {
    return decide_cancellation(context.get_history(), cancellation->command_id);
  }
  if (const auto* const clearance = std::get_if<ClearBreakerFailures>(&request.command)) {
    return decide_clearance(context, *clearance);
  }
  const auto* const shed = std::get_if<ShedManually>(&request.command);
  const auto* const restoration = std::get_if<RestoreFeeders>(&request.command);
  const bool is_test = std::holds_alternative<StartFunctionalTest>(request.command);
  if (shed == nullptr && restoration == nullptr && !is_test) {
    return {};
  }
  const bool is_monitor_only = context.get_history().is_monitor_only();
  if (is_monitor_only && restoration != nullptr) {
    return refuse("the scheme is monitor-only, and closes no breaker");
  }
  const TablePointer active = context.get_history().find_active_table(now);
  if (!active || now > active->image.id.snapshot_time + timing::table_life) {
    return refuse("no version is active");
  }
  // A substation blocks, or drops, an order that was issued before it received the release.
  if (!is_test && !is_monitor_only && active->image.header.output_switch.is_monitor_only) {
    return refuse(
        "the release of the outputs has not reached the substations; repeat the request once the "
        "next table is active");
  }
  CommandResult result =
      is_test ? decide_functional_test(context, now)
      : shed != nullptr
          ? select_manual_shed(context.get_model(), context.get_history().settings.back()->settings,
                               *active, take_shed_snapshot(context, registry, now), *shed)
          : decide_restoration(context, registry, *restoration, request.attribution.time, now);
  if (is_monitor_only && shed != nullptr && result.status == CommandStatus::committed) {
    return refuse(
        fmt::format("the scheme is monitor-only; it would have opened {} feeders with {:.1f} MW",
                    result.feeders.size(), result.load_mw));
  }
  result.command_id = context.state.get_orders().command_count + 1;
  return result;
}

}  // namespace ras
