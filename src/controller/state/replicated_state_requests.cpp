// ReplicatedState: operator requests.

#include <fmt/format.h>

#include "controller/state/model_history.hpp"
#include "controller/state/replicated_state.hpp"
#include "grid/element_names.hpp"

namespace ras {
namespace {

/// Each is an action, so the acknowledgement of a command's alarm outlives the command.
constexpr std::size_t max_alarm_acknowledgement_count = RetentionLimits{}.action_count;
constexpr std::size_t max_refusal_count = 4096;
constexpr std::size_t max_switch_change_count = 64;
constexpr std::size_t max_described_feeder_count = 8;

FieldCommand start_field_command(const CommitOperatorRequest& command, std::uint64_t id) {
  FieldCommand started{.id = id,
                       .decided_at = command.decided_at,
                       .outcome = {.unconfirmed_feeders = command.result.feeders}};
  if (const auto* const shed = std::get_if<ShedManually>(&command.request.command)) {
    started.kind = FieldCommandKind::manual_shed;
    started.zone = shed->zone;
    started.requested_mw = shed->load_mw;
    started.is_relief = shed->is_relief;
  } else if (const auto* const restoration =
                 std::get_if<RestoreFeeders>(&command.request.command)) {
    started.kind = FieldCommandKind::restoration;
    started.confirmed_openings = restoration->confirmed_openings;
    started.forced_feeders = restoration->forced_feeders;
  }
  return started;
}

void update_field_command(History& history, const std::shared_ptr<const OperatorAction>& stored,
                          const auto& update) {
  if (stored && stored->field_command) {
    OperatorAction action = *stored;
    update(*action.field_command);
    *std::ranges::find(history.actions, stored) =
        std::make_shared<const OperatorAction>(std::move(action));
  }
}

/// The leader assesses a command again while its previous outcome is still being committed.
bool is_outcome_outdated(const CommandOutcome& outcome, const CommandOutcome& stored) {
  return stored.state == CommandState::failed ||
         (stored.state != CommandState::in_progress && outcome.state == CommandState::in_progress &&
          outcome.expires_at);
}

}  // namespace

void ReplicatedState::apply(const RecordCommandOutcome& command, StateChanges& /*changes*/) {
  update_field_command(history_, history_.find_action(command.request_id),
                       [&](FieldCommand& stored) {
                         if (history_.format_level == FormatLevel::level_0 ||
                             !is_outcome_outdated(command.outcome, stored.outcome)) {
                           stored.outcome = command.outcome;
                         }
                       });
}

std::optional<CommandResult> ReplicatedState::find_result(std::string_view request_id) const {
  if (const auto action = history_.find_action(request_id)) {
    return action->result;
  }
  const auto refusal =
      std::ranges::find(orders_.refusals, request_id, &RefuseOperatorRequest::request_id);
  return refusal == orders_.refusals.end() ? std::nullopt : std::optional(refusal->result);
}

void ReplicatedState::apply(const RefuseOperatorRequest& command, StateChanges& changes) {
  const auto earlier = find_result(command.request_id);
  changes.answer = {command.request_id, earlier.value_or(command.result)};
  if (!earlier) {
    orders_.refusals.push_back(command);
  }
  if (orders_.refusals.size() > max_refusal_count) {
    orders_.refusals.pop_front();
  }
}

void ReplicatedState::apply(const CommitOperatorRequest& command, StateChanges& changes) {
  const OperatorRequest& request = command.request;
  // Only the leader consults the refusals: a replica that was upgraded in service may lack some.
  if (const auto repeated = history_.find_action(request.request_id)) {
    changes.answer = {request.request_id, repeated->result};
    return;
  }
  if (const auto* const logout = std::get_if<EndSession>(&request.command)) {
    auto sessions = std::make_shared<EndedSessions>(*history_.ended_sessions);
    sessions->insert(logout->session_id, history_.format_level >= FormatLevel::level_2
                                             ? std::optional(request.attribution.user)
                                             : std::nullopt);
    history_.ended_sessions = std::move(sessions);
    changes.answer = {request.request_id, command.result};
    return;
  }
  CommandResult result = command.result;
  std::string description = execute_request(command, result);
  result.settings_revision = history_.settings.back()->revision;
  if (result.status == CommandStatus::committed) {
    std::optional<FieldCommand> field_command;
    if (result.command_id != 0) {
      result.command_id = ++orders_.command_count;
      field_command = start_field_command(command, result.command_id);
    }
    history_.actions.push_back(std::make_shared<const OperatorAction>(
        OperatorAction{request.request_id, request.attribution, std::move(description), result,
                       std::move(field_command)}));
  } else if (command.is_conflict_final) {
    apply(RefuseOperatorRequest{request.request_id, result}, changes);
  }
  changes.answer = {request.request_id, std::move(result)};
}

std::string ReplicatedState::execute_request(const CommitOperatorRequest& command,
                                             CommandResult& result) {
  const OperatorCommand& action = command.request.command;
  const Attribution& attribution = command.request.attribution;
  const auto describe_element = [&](const auto& elements, std::size_t id) {
    return command.has_element_names ? fmt::format("{} ({})", id, elements.at(id).name)
                                     : std::to_string(id);
  };
  const auto describe_scope = [&](const std::optional<ZoneId>& zone) {
    return zone ? "zone " + describe_element(model_->zones, *zone) : "all zones";
  };
  if (const auto* const change = std::get_if<ChangeSettings>(&action)) {
    revise_settings(change->expected_revision, change->settings, attribution, result);
    return "change settings";
  }
  if (const auto* const rollback = std::get_if<RollBackSettings>(&action)) {
    if (const auto target = history_.find_settings(rollback->target_revision);
        target && !precedes_stored_models(history_, *target)) {
      revise_settings(rollback->expected_revision, restore_settings(history_, *target), attribution,
                      result);
    } else {
      result = {CommandStatus::invalid,
                fmt::format("settings revision {} is not stored", rollback->target_revision)};
    }
    return fmt::format("roll settings back to revision {}", rollback->target_revision);
  }
  if (const auto* const change = std::get_if<ChangeModel>(&action)) {
    revise_model(history_, *change, attribution, result);
    model_ = history_.models.back()->grid.get();
    return fmt::format("change the grid model ({})", change->summary);
  }
  if (const auto* const test = std::get_if<StartFunctionalTest>(&action)) {
    orders_.test = {{test->contingency, orders_.test.event.sequence + 1, true},
                    command.decided_at + test_lead};
    result.test_event = orders_.test.event;
    return "test contingency " + describe_element(model_->contingencies, test->contingency);
  }
  if (const auto* const shed = std::get_if<ShedManually>(&action)) {
    add_trip_order(make_manual_shed_order(command));
    if (result.command_id != 0) {
      increment_shed_revision(command.decided_at);
    }
    return fmt::format("shed {} MW in {}", shed->load_mw, describe_scope(shed->zone));
  }
  if (const auto* const restoration = std::get_if<RestoreFeeders>(&action)) {
    if (result.shed_revision.value_or(orders_.shed_revision) != orders_.shed_revision) {
      result = {CommandStatus::refused, std::string(outdated_restoration_message)};
      return "restore " + describe_scope(restoration->zone);
    }
    if (result.shed_revision) {
      ledger_.record_restoration(result.feeders, command.decided_at);
    }
    if (restoration->has_named_feeders()) {
      std::vector<std::string> names;
      for (const FeederId feeder : result.feeders) {
        orders_.restorations[model_->get_feeder_zone(feeder)] = command.decided_at;
        names.push_back(fmt::format(
            "{}{}{}", describe_element(model_->feeders, feeder),
            restoration->confirmed_openings.contains(feeder) ? " confirmed" : "",
            std::ranges::binary_search(restoration->forced_feeders, feeder) ? " forced" : ""));
      }
      const bool is_long_selection = names.size() > max_described_feeder_count &&
                                     restoration->confirmed_openings.empty() &&
                                     restoration->forced_feeders.empty();
      return is_long_selection ? fmt::format("restore {} selected feeders", names.size())
                               : fmt::format("restore feeders {}", fmt::join(names, ", "));
    }
    for (ZoneId zone = 0; zone < model_->zones.size(); ++zone) {
      if (restoration->zone.value_or(zone) == zone) {
        orders_.restorations[zone] = command.decided_at;
      }
    }
    return "restore " + describe_scope(restoration->zone);
  }
  if (const auto* const cancellation = std::get_if<CancelCommand>(&action)) {
    update_field_command(history_, history_.find_command(cancellation->command_id),
                         [&](FieldCommand& stored) {
                           if (stored.outcome.state == CommandState::in_progress) {
                             stored.cancelled_at = stored.cancelled_at.value_or(command.decided_at);
                           }
                         });
    return fmt::format("cancel command {}", cancellation->command_id);
  }
  if (const auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&action)) {
    acknowledge_alarm(*acknowledgement, attribution);
    return "acknowledge alarm " + acknowledgement->alarm_key;
  }
  if (const auto* const hold = std::get_if<HoldUpgrade>(&action)) {
    if (hold->level > history_.format_level) {
      history_.upgrade_hold = attribution;
    } else {
      result = {CommandStatus::refused, "the upgrade has finished"};
    }
    return fmt::format("hold the upgrade to format level {}", to_number(hold->level));
  }
  if (const auto* const finish = std::get_if<FinishUpgrade>(&action)) {
    StateChanges changes;
    apply(RaiseFormatLevel{finish->level}, changes);
    return fmt::format("finish the upgrade to format level {}", to_number(finish->level));
  }
  if (const auto* const clearance = std::get_if<ClearBreakerFailures>(&action)) {
    BreakerFailures failures = list_breaker_failures();
    std::vector<std::string> names;
    for (const ActuatorId actuator : clearance->actuators) {
      // A substation's clock dates a failure, and can be ahead of the leader's.
      orders_.breaker_health.record_clearance(actuator,
                                              std::max(command.decided_at, failures[actuator]));
      names.push_back(actuator.is_unit()
                          ? get_element_name(*model_, {ElementKind::generator, actuator.index})
                          : "feeder " + describe_element(model_->feeders, actuator.index));
    }
    return fmt::format("clear the breaker failure of {}", fmt::join(names, ", "));
  }
  if (const auto* const change = std::get_if<SetMonitorOnly>(&action)) {
    set_output_switch(*change, command, result);
    return change->is_monitor_only ? "switch monitor-only on" : "switch monitor-only off";
  }
  return fmt::format("override the recovery of controller {}",
                     std::get<OverrideRecovery>(action).controller);
}

void ReplicatedState::set_output_switch(const SetMonitorOnly& change,
                                        const CommitOperatorRequest& command,
                                        CommandResult& result) {
  auto& changes = history_.switch_changes;
  // Before the first version, a position with no user is from this controller's own files.
  const bool is_from_log = history_.get_newest_version() != default_version ||
                           (!changes.empty() && !changes.back().attribution.user.empty());
  const OutputSwitch present = is_from_log ? history_.get_output_switch() : OutputSwitch{};
  const OutputSwitch position{
      change.recovered_change_at.value_or(std::max(command.decided_at, present.changed_at + 1us)),
      change.is_monitor_only};
  if (position <= present) {
    result = {CommandStatus::refused, "the monitor-only switch has been set since"};
    return;
  }
  changes.push_back({position, command.request.attribution});
  if (changes.size() > max_switch_change_count) {
    changes.erase(changes.begin());
  }
  if (!position.is_monitor_only) {
    return;
  }
  // Nothing that is in progress may continue once the outputs are released.
  cancel_restorations(command.decided_at);
  for (const auto& action : history_.actions) {
    if (const auto& started = action->field_command;
        started && started->kind != FieldCommandKind::functional_test &&
        started->outcome.state == CommandState::in_progress && !started->cancelled_at) {
      update_field_command(history_, action,
                           [&](FieldCommand& stored) { stored.cancelled_at = command.decided_at; });
    }
  }
}

void ReplicatedState::revise_settings(std::uint64_t expected_revision, const Settings& settings,
                                      const Attribution& attribution, CommandResult& result) {
  const std::uint64_t revision = history_.settings.back()->revision;
  if (expected_revision != revision) {
    result = {CommandStatus::conflict,
              fmt::format("expected_revision is {}, but the settings are at revision {}",
                          expected_revision, revision)};
    return;
  }
  history_.settings.push_back(std::make_shared<const SettingsRevision>(
      SettingsRevision{revision + 1, attribution, settings}));
}

void ReplicatedState::apply(const RemoveAcknowledgement& command, StateChanges& /*changes*/) {
  const auto stored = orders_.alarm_acknowledgements.find(command.alarm_key);
  if (stored != orders_.alarm_acknowledgements.end() &&
      stored->second.time == command.acknowledged_at) {
    orders_.alarm_acknowledgements.erase(stored);
    orders_.acknowledged_elements.erase(command.alarm_key);
  }
}

void ReplicatedState::acknowledge_alarm(const AcknowledgeAlarm& command,
                                        const Attribution& attribution) {
  auto& acknowledgements = orders_.alarm_acknowledgements;
  Attribution& stored = acknowledgements[command.alarm_key];
  // Another acknowledgement was requested and committed while this one waited.
  if (command.requested_at && *command.requested_at < stored.time &&
      stored.time <= attribution.time) {
    return;
  }
  stored = attribution;
  stored.time = command.requested_at.value_or(attribution.time);
  orders_.acknowledged_elements.erase(command.alarm_key);
  if (command.elements) {
    orders_.acknowledged_elements.emplace(command.alarm_key, *command.elements);
  }
  if (acknowledgements.size() > max_alarm_acknowledgement_count) {
    const auto oldest = std::ranges::min_element(
        acknowledgements, {}, [](const auto& entry) { return entry.second.time; });
    orders_.acknowledged_elements.erase(oldest->first);
    acknowledgements.erase(oldest);
  }
}

}  // namespace ras
