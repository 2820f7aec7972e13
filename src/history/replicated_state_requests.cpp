// ReplicatedState: operator requests.

#include <fmt/format.h>

#include "history/replicated_state.hpp"

namespace ras {
namespace {

constexpr Duration manual_shed_life = 3s;
/// Long enough for the commit and for a few repeats of the order to the detectors.
constexpr Duration test_lead = 1500ms;
constexpr std::size_t max_alarm_acknowledgement_count = 1024;

std::string describe_scope(const std::optional<ZoneId>& zone) {
  return zone ? fmt::format("zone {}", *zone) : "all zones";
}

}  // namespace

void ReplicatedState::apply(const CommitOperatorRequest& command, StateChanges& changes) {
  const OperatorRequest& request = command.request;
  if (const auto repeated = history_.find_action(request.request_id)) {
    changes.answer = {request.request_id, repeated->result};
    return;
  }
  CommandResult result = command.result;
  std::string description = execute_request(command, result);
  result.settings_revision = history_.settings.back()->revision;
  changes.answer = {request.request_id, result};
  if (result.status == CommandStatus::committed) {
    history_.actions.push_back(std::make_shared<const OperatorAction>(OperatorAction{
        request.request_id, request.attribution, std::move(description), std::move(result)}));
  }
}

std::string ReplicatedState::execute_request(const CommitOperatorRequest& command,
                                             CommandResult& result) {
  const OperatorCommand& action = command.request.command;
  const Attribution& attribution = command.request.attribution;
  if (const auto* const change = std::get_if<ChangeSettings>(&action)) {
    revise_settings(change->expected_revision, change->settings, attribution, result);
    return "change settings";
  }
  if (const auto* const rollback = std::get_if<RollBackSettings>(&action)) {
    if (const auto target = history_.find_settings(rollback->target_revision)) {
      revise_settings(rollback->expected_revision, target->settings, attribution, result);
    } else {
      result = {CommandStatus::invalid,
                fmt::format("settings revision {} is not stored", rollback->target_revision)};
    }
    return fmt::format("roll settings back to revision {}", rollback->target_revision);
  }
  if (const auto* const test = std::get_if<StartFunctionalTest>(&action)) {
    orders_.test = {{test->contingency, orders_.test.event.operation_count + 1, true},
                    command.decided_at + test_lead};
    result.test_event = orders_.test.event;
    return fmt::format("test contingency {}", test->contingency);
  }
  if (const auto* const shed = std::get_if<ShedManually>(&action)) {
    add_trip_order({TripCause::manual, result.feeders, command.decided_at,
                    command.decided_at + manual_shed_life});
    for (const FeederId feeder : result.feeders) {
      ledger_.record_target(
          {.feeder = feeder, .cause = TripCause::manual, .commanded_at = command.decided_at});
    }
    return fmt::format("shed {} MW in {}", shed->load_mw, describe_scope(shed->zone));
  }
  if (const auto* const restoration = std::get_if<RestoreFeeders>(&action)) {
    for (ZoneId zone = 0; zone < model_->zones.size(); ++zone) {
      if (restoration->zone.value_or(zone) == zone) {
        orders_.restorations[zone] = command.decided_at;
      }
    }
    return "restore " + describe_scope(restoration->zone);
  }
  if (const auto* const acknowledgement = std::get_if<AcknowledgeAlarm>(&action)) {
    acknowledge_alarm(acknowledgement->alarm_key, attribution);
    return "acknowledge alarm " + acknowledgement->alarm_key;
  }
  return fmt::format("override the recovery of controller {}",
                     std::get<OverrideRecovery>(action).controller);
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

void ReplicatedState::acknowledge_alarm(const std::string& key, const Attribution& attribution) {
  auto& acknowledgements = orders_.alarm_acknowledgements;
  acknowledgements[key] = attribution;
  if (acknowledgements.size() > max_alarm_acknowledgement_count) {
    acknowledgements.erase(std::ranges::min_element(
        acknowledgements, {}, [](const auto& entry) { return entry.second.time; }));
  }
}

}  // namespace ras
