#include "controller/commands/restoration_tracker.hpp"

#include <fmt/format.h>

#include <ranges>

#include "controller/alarms/alarm_conditions.hpp"
#include "controller/commands/command_evidence.hpp"
#include "controller/commands/command_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

/// From the last close order until its breaker command has been withdrawn.
Duration get_order_effect_time() {
  return CommandParameters::max_follower_lag + CommandParameters::close_order_life +
         timing::event_life;
}

/// The feeders that a restoration after the command lists.
std::vector<FeederId> list_later_feeders(const History& history, const FieldCommand& command) {
  std::vector<FeederId> feeders;
  for (const auto& action : history.actions | std::views::reverse) {
    const std::optional<FieldCommand>& later = action->field_command;
    if (later && later->id <= command.id) {
      break;
    }
    if (later && later->kind == FieldCommandKind::restoration) {
      feeders = unite_feeders(feeders, action->result.feeders);
    }
  }
  return feeders;
}

void append_sentence(std::string& message, std::string_view text) {
  if (!text.empty()) {
    message += fmt::format("{}{}", message.empty() ? "" : "; ", text);
  }
}

}  // namespace

struct RestorationTracker::Assessment {
  CommandOutcome outcome;
  std::optional<std::string_view> stop_reason;
  /// See list_later_feeders.
  std::vector<FeederId> later_feeders;
  /// Some feeder may be ordered now; may be once its substation reports; or may still be moving.
  bool has_orderable_feeder = false;
  bool has_unreported_feeder = false;
  bool has_unsettled_feeder = false;
};

bool RestorationTracker::add_closed_feeder(const FieldCommand& command, FeederId feeder,
                                           TimePoint now, Assessment& assessment) const {
  const BreakerPositions& breakers = context_.estimator.breakers;
  const TimePoint reclosed_at = breakers.get_reclose_time(feeder);
  if (reclosed_at < command.decided_at && !breakers.is_shown_closed(feeder, command.decided_at)) {
    return false;
  }
  CommandOutcome& outcome = assessment.outcome;
  const bool is_meter_awaited =
      !breakers.is_load_valid(feeder) && !assessment.stop_reason &&
      outcome.state == CommandState::in_progress &&
      now < std::max(reclosed_at, command.decided_at) + CommandParameters::meter_timeout;
  // A later restoration lists only feeders that were not known to have closed by then.
  if (is_meter_awaited || std::ranges::binary_search(assessment.later_feeders, feeder)) {
    outcome.unconfirmed_feeders.push_back(feeder);
    assessment.has_unsettled_feeder |= is_meter_awaited;
    return true;
  }
  outcome.operated_feeders.push_back(feeder);
  outcome.actual_mw += breakers.get_last_load_mw(feeder);
  return true;
}

void RestorationTracker::add_open_feeder(const FieldCommand& command, FeederId feeder,
                                         TimePoint now, Assessment& assessment) {
  CommandOutcome& outcome = assessment.outcome;
  const bool is_in_progress = outcome.state == CommandState::in_progress;
  const CloseStatus status = is_in_progress && !assessment.stop_reason
                                 ? planner_.classify_feeder(command, feeder)
                                 : CloseStatus::excluded;
  TimePoint settled_at = command.decided_at;
  if (is_in_progress) {
    TimePoint& ordered_at = ordered_at_[command.id].try_emplace(feeder, now).first->second;
    ordered_at = status == CloseStatus::orderable ? now : std::min(ordered_at, now);
    settled_at = ordered_at + get_order_effect_time();
  }
  const bool is_unreported =
      status == CloseStatus::unreported &&
      (now < command.decided_at + CommandParameters::confirmation_timeout ||
       may_still_confirm(context_, feeder, TimePoint{}, now) ||
       !context_.estimator.breakers.is_shown_open(feeder, now - get_max_value_age()));
  if (!is_unreported && context_.estimator.breakers.is_shown_open(feeder, settled_at) &&
      context_.estimator.has_current_position(feeder, now)) {
    outcome.failed_feeders.push_back(feeder);
    if (status == CloseStatus::unproven || status == CloseStatus::unreported) {
      outcome.unproven_feeders.push_back(feeder);
    } else if (status == CloseStatus::oversized) {
      outcome.oversized_feeders.push_back(feeder);
    }
    return;
  }
  outcome.unconfirmed_feeders.push_back(feeder);
  assessment.has_orderable_feeder |= status == CloseStatus::orderable;
  assessment.has_unreported_feeder |= is_unreported;
  assessment.has_unsettled_feeder |=
      status != CloseStatus::orderable && !is_unreported && now < settled_at + get_max_report_gap();
}

void RestorationTracker::set_state(const OperatorAction& action, TimePoint now,
                                   Assessment& assessment) const {
  const FieldCommand& command = *action.field_command;
  CommandOutcome& outcome = assessment.outcome;
  if (outcome.operated_feeders.size() == action.result.feeders.size()) {
    outcome.state = CommandState::completed;
    return;
  }
  const bool is_standing = assessment.has_orderable_feeder || assessment.has_unreported_feeder;
  if (outcome.state != CommandState::in_progress ||
      (!is_standing && !assessment.has_unsettled_feeder)) {
    outcome.state = classify_failure(outcome);
    outcome.message = fmt::format("{} of {} feeders are known to have closed",
                                  outcome.operated_feeders.size(), action.result.feeders.size());
  } else if (is_standing) {
    outcome.wait_reason = assessment.has_orderable_feeder
                              ? planner_.describe_hold(command, now)
                              : "a substation has not reported what opened its feeders";
  }
  append_sentence(outcome.message, outcome.stop_reason);
  append_sentence(outcome.message, outcome.wait_reason);
  for (const auto& [feeders, text] :
       {std::pair{&outcome.unproven_feeders,
                  "the scheme cannot prove that its trip was the last operation of these feeders, "
                  "so confirm each by name or close it locally"},
        std::pair{&outcome.oversized_feeders,
                  "each of these feeders can return with more load than the frequency allows in "
                  "one step, so it closes only if it is forced"}}) {
    if (!feeders->empty()) {
      append_sentence(outcome.message,
                      fmt::format("{}: {}", text,
                                  list_first_names(context_.get_model(),
                                                   make_elements(ElementKind::feeder, *feeders))));
    }
  }
}

CommandOutcome RestorationTracker::assess_restoration(const OperatorAction& action, TimePoint now) {
  const FieldCommand& command = *action.field_command;
  const CommandOutcome& recorded = command.outcome;
  const bool is_in_progress = recorded.state == CommandState::in_progress;
  Assessment assessment{.outcome = recorded,
                        .stop_reason = is_in_progress
                                           ? find_stop_reason(context_, registry_, command, now)
                                           : std::nullopt,
                        .later_feeders = list_later_feeders(context_.get_history(), command)};
  CommandOutcome& outcome = assessment.outcome;
  outcome.message.clear();
  outcome.unconfirmed_feeders.clear();
  outcome.expires_at = command.get_expiry();
  if (assessment.stop_reason && outcome.stop_reason.empty()) {
    outcome.stop_reason = *assessment.stop_reason;
    // What it was waiting for is the cause of a timeout.
    if (now >= *outcome.expires_at) {
      append_sentence(outcome.stop_reason, recorded.wait_reason);
    }
  }
  outcome.wait_reason.clear();
  for (const FeederId feeder :
       subtract_feeders(action.result.feeders,
                        unite_feeders(recorded.operated_feeders, recorded.failed_feeders))) {
    if (!add_closed_feeder(command, feeder, now, assessment)) {
      add_open_feeder(command, feeder, now, assessment);
    }
  }
  for (auto* const feeders : {&outcome.operated_feeders, &outcome.failed_feeders,
                              &outcome.unproven_feeders, &outcome.oversized_feeders}) {
    std::ranges::sort(*feeders);
  }
  if (is_in_progress && !assessment.stop_reason &&
      outcome.operated_feeders != recorded.operated_feeders) {
    outcome.expires_at = now + restoration_life;
  }
  set_state(action, now, assessment);
  // Only a committed outcome ends the orders, so the times are kept until then.
  std::erase_if(ordered_at_, [&](const auto& item) {
    const auto stored = context_.get_history().find_command(item.first);
    return !stored || stored->field_command->outcome.state != CommandState::in_progress;
  });
  return outcome;
}

}  // namespace ras
