#include "controller/commands/standing_restorations.hpp"

#include <ranges>

#include "controller/backup_shed/shed_state.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/state/feeder_set.hpp"
#include "scheme/protocol/balance_step.hpp"

namespace ras {
namespace {

bool has_later_manual_shed(const History& history, const FieldCommand& restoration) {
  for (const auto& action : history.actions | std::views::reverse) {
    const std::optional<FieldCommand>& command = action->field_command;
    if (command && command->id <= restoration.id) {
      break;
    }
    if (command && command->kind == FieldCommandKind::manual_shed) {
      return true;
    }
  }
  return false;
}

/// Whether a loss is too recent for the restoration to apply to it. A supply's recovery is no loss:
/// it leaves more room for the restoration.
bool has_later_loss(const StateContext& context, const EventRegistry& registry,
                    const FieldCommand& command, TimePoint now) {
  // An event that is further ahead was detected on a wrong clock.
  const auto is_loss = [&](const EventRecord& event) {
    return !event.id.is_test && !event.is_disarmed && !is_surplus_step(event) &&
           event.detected_at <= now + timing::table_life;
  };
  const auto is_later_loss = [&](const EventRecord& event) {
    return is_loss(event) && !is_restoration_after(command.decided_at, event.detected_at);
  };
  auto stored = context.get_history().events | std::views::reverse |
                std::views::transform(&StoredEvent::record) | std::views::filter(is_loss);
  return std::ranges::any_of(registry.get_log().get_events(), is_later_loss) ||
         (!stored.empty() && is_later_loss(stored.front()));
}

}  // namespace

bool has_uncommitted_loss(const StateContext& context, const EventRegistry& registry) {
  return std::ranges::any_of(registry.get_log().get_events(), [&](const EventRecord& event) {
    return !event.is_disarmed && !context.get_history().find_event(event.id);
  });
}

std::optional<std::string_view> find_stop_reason(
    const ContextOf<uses::State, uses::ColdStart>& context, const EventRegistry& registry,
    const FieldCommand& command, TimePoint now) {
  const StandingOrders& orders = context.state.get_orders();
  if (command.cancelled_at) {
    return "an operator has cancelled the restoration";
  }
  if (command.id <= orders.command_count_at_time_step) {
    return "a step of the time has ended the restoration";
  }
  if (command.id <= orders.cancelled_command_count ||
      has_later_loss(context, registry, command, now)) {
    return "a new event has ended the restoration";
  }
  if (has_later_manual_shed(context.get_history(), command)) {
    return "a later manual shed has ended the restoration";
  }
  if (now >= command.get_expiry()) {
    return "the restoration has timed out";
  }
  // A leader of release 0.2 sets no count and no expiry.
  const bool is_count_expected = context.get_history().format_level >= FormatLevel::level_1;
  // The leader sets the expiry just after the commit. By now the request has been answered.
  if (is_count_expected && !command.outcome.expires_at &&
      now >= command.decided_at + CommandParameters::request_timeout) {
    return "the restoration was not committed in time";
  }
  if (command.id <=
      context.command_count_at_cold_start.value_or(is_count_expected ? command.id : 0)) {
    return "a restart of all controllers has ended the restoration";
  }
  if (!command.outcome.stop_reason.empty()) {
    return command.outcome.stop_reason;
  }
  return std::nullopt;
}

std::map<FeederId, const FieldCommand*> list_owned_feeders(
    const ContextOf<uses::State, uses::ColdStart>& context, const EventRegistry& registry,
    TimePoint now) {
  std::map<FeederId, const FieldCommand*> owners;
  const auto& entries = context.state.get_ledger().get_entries();
  for (const auto& action : context.get_history().actions) {
    const std::optional<FieldCommand>& command = action->field_command;
    if (!command || command->kind != FieldCommandKind::restoration ||
        command->outcome.state != CommandState::in_progress ||
        find_stop_reason(context, registry, *command, now)) {
      continue;
    }
    const CommandOutcome& outcome = command->outcome;
    for (const FeederId feeder :
         subtract_feeders(action->result.feeders,
                          unite_feeders(outcome.failed_feeders, outcome.operated_feeders))) {
      // The ledger removes the mark when the feeder closes or is tripped again.
      if (const auto entry = entries.find(feeder);
          entry != entries.end() && entry->second.restoration_at == command->decided_at) {
        owners[feeder] = &*command;
      }
    }
  }
  return owners;
}

}  // namespace ras
