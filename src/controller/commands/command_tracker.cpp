#include "controller/commands/command_tracker.hpp"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "arming/optimization/makeup.hpp"
#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/detection_health.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/tracking/event_summary.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A manual shed has completed with this share of the requested load.
constexpr double min_completed_share = 0.95;
/// Twice a substation's longest interval between repeats of a confirmation.
constexpr Duration confirmation_timeout = 4s;
constexpr std::string_view missing_test_event_fault = "no detector sent the test event";

/// For a functional test whose event has arrived late. Its other faults stay.
CommandOutcome remove_missing_event_fault(CommandOutcome outcome) {
  if (outcome.message.starts_with(missing_test_event_fault)) {
    outcome.message.erase(0,
                          outcome.message.find_first_not_of("; ", missing_test_event_fault.size()));
    outcome.state = outcome.message.empty() ? CommandState::in_progress : outcome.state;
  }
  return outcome;
}

auto view_recent_commands(const History& history) {
  return history.actions | std::views::reverse |
         std::views::filter([](const auto& action) { return action->field_command.has_value(); });
}

/// The state of a command that is no longer in progress and has not completed.
CommandState classify_failure(const CommandOutcome& outcome) {
  if (!outcome.unconfirmed_feeders.empty()) {
    return CommandState::unconfirmed;
  }
  return outcome.operated_feeders.empty() ? CommandState::failed : CommandState::partial;
}

/// The feeders that an event or a stage is confirmed to have opened while the demand commanded
/// them.
std::set<FeederId> list_other_trips(const History& history, const ShedDemand& demand) {
  std::set<FeederId> feeders;
  const auto add_trip = [&](const TripRecord& trip) {
    const auto command = demand.commands.find(trip.feeder);
    if (command != demand.commands.end() && trip.cause != TripCause::manual &&
        trip.outcome == TripOutcome::tripped &&
        trip.commanded_at >= demand.started_at - timing::event_life &&
        trip.commanded_at <= command->second.expires_at) {
      feeders.insert(trip.feeder);
    }
  };
  for (const EventPointer& event : history.events | std::views::reverse) {
    if (event->get_comparable_time() < demand.started_at - timing::table_life) {
      break;
    }
    for (const StoredTrip& stored : event->trips) {
      if (!stored.is_inferred && !event->record.id.is_test) {
        add_trip(stored.trip);
      }
    }
  }
  const std::vector<TripRecord>& trips = *history.other_trips;
  std::for_each(std::ranges::lower_bound(trips, demand.started_at - timing::event_life, {},
                                         &TripRecord::commanded_at),
                trips.end(), add_trip);
  return feeders;
}

/// Removes from an ended manual shed the feeders that a crew or another shed has opened.
std::vector<FeederId> take_feeders_opened_later(const ControllerContext& context,
                                                const CommandOutcome& recorded,
                                                ShedDemand& demand) {
  std::vector<FeederId> feeders;
  const auto& ledger = context.state.get_ledger().get_entries();
  const std::set<FeederId> other_trips = list_other_trips(context.get_history(), demand);
  for (const auto& [feeder, command] : demand.commands) {
    const TimePoint opened_at = context.get_feeder_point(feeder).opened_at;
    const bool has_other_cause =
        std::ranges::binary_search(recorded.failed_feeders, feeder)
            ? opened_at >= command.issued_at
            : ledger.contains(feeder) &&
                  std::min(opened_at, ledger.at(feeder).opened_at) > command.expires_at;
    if (recorded.state != CommandState::in_progress &&
        (has_other_cause || other_trips.contains(feeder)) &&
        !command.has_outcome(TripOutcome::tripped) &&
        !std::ranges::binary_search(recorded.operated_feeders, feeder)) {
      feeders.push_back(feeder);
    }
  }
  for (const FeederId feeder : feeders) {
    demand.commands.erase(feeder);
  }
  return feeders;
}

/// Whether only telemetry shows an opening so far, which an event may have caused.
bool awaits_confirmation(const ShedDemand& demand, const ShedAccount& account, TimePoint now) {
  return std::ranges::any_of(account.opened_feeders, [&](FeederId feeder) {
    const FeederCommand& command = demand.commands.at(feeder);
    return !command.has_outcome(TripOutcome::tripped) && now < command.expires_at;
  });
}

/// Whether a confirmation of a command since the time may still be on its way.
bool may_still_confirm(const ControllerContext& context, FeederId feeder, TimePoint since,
                       TimePoint now) {
  const SubstationId substation = context.model.get_feeder_substation(feeder);
  return context.is_unmeasured(substation, now) ||
         context.get_resumption_time(substation) > std::max(since, now - confirmation_timeout);
}

/// After an outage, a substation's other points can report before this one.
bool has_current_position(const ControllerContext& context, const PointRecord& point,
                          TimePoint now) {
  return !context.is_unmeasured(point.substation, now) &&
         point.received_at >= context.get_resumption_time(point.substation);
}

bool is_restoration_void(const ControllerContext& context, const FieldCommand& command,
                         TimePoint latest_loss_at, TimePoint now) {
  const StandingOrders& orders = context.state.get_orders();
  // Telemetry must first show the effect of a close order that was under way.
  return (latest_loss_at > command.decided_at || command.id <= orders.cancelled_command_count) &&
         (command.outcome.state != CommandState::in_progress ||
          now >= std::max(latest_loss_at, orders.shed_revised_at) + timing::settling_time);
}

/// Whether a substation that missed the end of the restoration can have closed the feeder for it.
bool was_closed_by_held_order(const ControllerContext& context, const FieldCommand& command,
                              FeederId feeder, TimePoint latest_loss_at) {
  const StandingOrders& orders = context.state.get_orders();
  const auto latest = orders.restorations.find(context.model.get_feeder_zone(feeder));
  const TimePoint reclosed_at = context.get_feeder_point(feeder).reclosed_at;
  return latest != orders.restorations.end() && latest->second == command.decided_at &&
         reclosed_at > std::max(latest_loss_at, command.decided_at) &&
         reclosed_at < latest_loss_at + timing::table_period + get_max_report_gap();
}

}  // namespace

CommandOutcome CommandTracker::assess_manual_shed(
    const std::shared_ptr<const OperatorAction>& action, TimePoint now) const {
  ShedDemand demand = make_manual_demand(context_, action);
  const CommandOutcome& recorded = action->field_command->outcome;
  const std::vector<FeederId> opened_later = take_feeders_opened_later(context_, recorded, demand);
  const TablePointer table =
      demand.table ? demand.table : context_.get_history().find_newest_table();
  const ShedAccount account = compute_shed_account(
      context_, demand, list_shed_demands(context_, now), *details_cache_.get_details(*table), now);
  // After an outage, a position arrives before the confirmation that tells what has opened it.
  const auto is_cause_awaited = [&](FeederId feeder) {
    return !demand.commands.at(feeder).has_outcome(TripOutcome::tripped) &&
           !std::ranges::binary_search(recorded.operated_feeders, feeder) &&
           may_still_confirm(context_, feeder, demand.started_at, now);
  };
  const bool has_unknown_cause = std::ranges::any_of(account.opened_feeders, is_cause_awaited);
  if (has_unknown_cause && (recorded.state != CommandState::in_progress || now < demand.ends_at)) {
    return recorded;
  }
  CommandOutcome outcome{
      .actual_mw = account.opened_mw,
      .operated_feeders = account.opened_feeders,
      .failed_feeders = account.failed_feeders,
      .unconfirmed_feeders = subtract_feeders(
          unite_feeders(action->result.feeders,
                        unite_feeders(account.pending_feeders, account.unknown_feeders)),
          unite_feeders(account.opened_feeders, account.failed_feeders))};
  std::ranges::copy_if(account.failed_feeders, std::back_inserter(outcome.jammed_feeders),
                       [&](FeederId feeder) {
                         return demand.commands.at(feeder).has_outcome(TripOutcome::breaker_failed);
                       });
  outcome.unconfirmed_feeders = subtract_feeders(outcome.unconfirmed_feeders, opened_later);
  outcome.failed_feeders = unite_feeders(outcome.failed_feeders, opened_later);
  outcome.jammed_feeders = unite_feeders(outcome.jammed_feeders,
                                         intersect_feeders(recorded.jammed_feeders, opened_later));
  if (recorded.state != CommandState::in_progress &&
      outcome.operated_feeders == recorded.operated_feeders) {
    outcome.actual_mw = recorded.actual_mw;
  }
  if (!account.pending_feeders.empty() || awaits_confirmation(demand, account, now)) {
    return outcome;
  }
  const auto is_position_awaited = [&](FeederId feeder) {
    return now <
           demand.commands.at(feeder).expires_at + 2 * timing::breaker_time + get_max_report_gap();
  };
  if (account.opened_mw >=
      demand.required_mw * (now < demand.ends_at ? 1 - max_shed_error : min_completed_share)) {
    outcome.state = CommandState::completed;
  } else if (now >= demand.ends_at &&
             std::ranges::none_of(account.unknown_feeders, is_position_awaited)) {
    outcome.state = classify_failure(outcome);
    outcome.message = fmt::format("{:.1f} of {:.1f} MW is known to be shed", account.opened_mw,
                                  demand.required_mw);
  }
  return outcome;
}

CommandOutcome CommandTracker::assess_restoration(const OperatorAction& action,
                                                  TimePoint now) const {
  const FieldCommand& command = *action.field_command;
  const bool is_void =
      is_restoration_void(context_, command, registry_.get_latest_loss_time(now), now);
  // Feeders close once the tables from before the latest loss are out of use.
  const std::optional<TimePoint> deferred_at = restorations_.find_deferral_time(command.decided_at);
  // A controller that has just started does not know yet whether steps remain.
  const TimePoint started_at = context_.clock.get_start_time();
  const bool is_overdue =
      command.outcome.state != CommandState::in_progress ||
      now >= std::max(command.decided_at + timing::table_life,
                      deferred_at.value_or(started_at) + 2 * timing::table_period) +
                 3 * timing::table_period;
  CommandOutcome outcome{.actual_mw = command.outcome.actual_mw,
                         .operated_feeders = command.outcome.operated_feeders};
  for (const FeederId feeder :
       subtract_feeders(action.result.feeders, command.outcome.operated_feeders)) {
    const PointRecord& point = context_.get_feeder_point(feeder);
    const bool has_closed = point.reclosed_at >= command.decided_at ||
                            context_.is_shown_closed(feeder, command.decided_at);
    const bool has_failed_finally =
        is_void && std::ranges::binary_search(command.outcome.failed_feeders, feeder) &&
        !was_closed_by_held_order(context_, command, feeder, registry_.get_latest_loss_time(now));
    // A meter can lag its breaker.
    if (has_closed && !has_failed_finally && (!point.fault || is_overdue || is_void)) {
      outcome.operated_feeders.push_back(feeder);
      outcome.actual_mw += point.is_closed && (point.value != 0 || !point.fault)
                               ? point.value
                               : point.value_before_opening.value_or(0);
    } else if (has_failed_finally || ((is_overdue || is_void) && !point.is_closed &&
                                      has_current_position(context_, point, now))) {
      outcome.failed_feeders.push_back(feeder);
    } else {
      outcome.unconfirmed_feeders.push_back(feeder);
    }
  }
  std::ranges::sort(outcome.operated_feeders);
  if (outcome.operated_feeders.size() == action.result.feeders.size()) {
    outcome.state = CommandState::completed;
  } else if (is_void || is_overdue) {
    outcome.state = classify_failure(outcome);
    outcome.message = fmt::format("{} of {} feeders are known to have closed{}",
                                  outcome.operated_feeders.size(), action.result.feeders.size(),
                                  is_void ? "; a new event has ended the restoration" : "");
    if (const auto& violations = restorations_.get_violations();
        violations.contains(command.decided_at)) {
      outcome.message += "; " + violations.at(command.decided_at);
    } else if (!is_void && deferred_at > restorations_.get_end_time(command.decided_at) -
                                             2 * timing::table_period) {
      outcome.message += "; the frequency has not recovered in time for the rest, so restore again";
    }
  }
  std::vector<FeederId> unproven =
      subtract_feeders(action.result.feeders, outcome.operated_feeders);
  const auto& ledger = context_.state.get_ledger().get_entries();
  std::erase_if(unproven, [&](FeederId feeder) {
    const auto entry = ledger.find(feeder);
    return entry == ledger.end() || !entry->second.is_shed() || entry->second.is_proven() ||
           entry->second.opened_at > command.decided_at;
  });
  std::vector<FeederId> unheard;
  std::ranges::copy_if(unproven, std::back_inserter(unheard), [&](FeederId feeder) {
    return !is_void && (may_still_confirm(context_, feeder, TimePoint{}, now) ||
                        !context_.is_shown_open(feeder, now - get_max_value_age()));
  });
  const auto add_note = [&](std::span<const FeederId> feeders, std::string_view text) {
    if (!feeders.empty()) {
      outcome.message += fmt::format(
          "{}{}: {}", outcome.message.empty() ? "" : "; ", text,
          list_first_names(context_.model, make_elements(ElementKind::feeder, feeders)));
    }
  };
  add_note(subtract_feeders(unproven, unheard),
           "the scheme is not known to have opened these feeders, so they must be closed locally");
  add_note(
      unheard,
      "these feeders are not heard, and may still close if their substation confirms the trip");
  return outcome;
}

CommandOutcome CommandTracker::assess_functional_test(const OperatorAction& action,
                                                      TimePoint now) const {
  const History& history = context_.get_history();
  const EventPointer event = history.find_event(*action.result.test_event);
  CommandOutcome outcome;
  std::vector<std::string> faults;
  CommandOutcome recorded = event ? remove_missing_event_fault(action.field_command->outcome)
                                  : action.field_command->outcome;
  std::map<FeederId, StoredTrip> trips;
  if (event) {
    trips = collect_episode_trips({&event, 1});
    for (const auto& [feeder, stored] : trips) {
      if (stored.trip.commanded_at <= event->record.detected_at + timing::trip_deadline) {
        outcome.operated_feeders.push_back(feeder);
        outcome.actual_mw += stored.trip.load_mw;
      }
    }
    outcome.unconfirmed_feeders = subtract_feeders(event->entry.feeders, outcome.operated_feeders);
  }
  if (!event || !outcome.unconfirmed_feeders.empty()) {
    // The log is in order, so a later table shows that the confirmations would have been committed.
    const TimePoint due_at = action.field_command->decided_at + test_lead + 2 * timing::event_life;
    if (history.find_newest_table()->image.id.snapshot_time < due_at &&
        now < due_at + timing::table_life) {
      return outcome;
    }
    for (const FeederId feeder : outcome.unconfirmed_feeders) {
      if (trips.contains(feeder) || std::ranges::binary_search(recorded.failed_feeders, feeder) ||
          !may_still_confirm(context_, feeder, action.field_command->decided_at, now)) {
        outcome.failed_feeders.push_back(feeder);
      }
    }
    outcome.unconfirmed_feeders =
        subtract_feeders(outcome.unconfirmed_feeders, outcome.failed_feeders);
  }
  // Only late evidence changes a result, and not the detectors' later state.
  if (recorded.state != CommandState::in_progress &&
      outcome.operated_feeders == recorded.operated_feeders &&
      outcome.failed_feeders == recorded.failed_feeders) {
    return recorded;
  }
  if (!event) {
    faults.emplace_back(missing_test_event_fault);
  } else if (!outcome.failed_feeders.empty()) {
    faults.push_back(fmt::format("{} targets were not commanded within the deadline",
                                 outcome.failed_feeders.size()));
  }
  if (const TablePointer table = event ? history.find_table(event->entry.table) : nullptr;
      table && event->entry.feeders.empty()) {
    const TableDetails details = decode_stored_details(*table);
    const ContingencyId id = event->record.id.contingency;
    if (id < details.contingencies.size() && details.contingencies[id].shortfall_mw > 0) {
      faults.emplace_back("the loss needs a shed, but the table has no target for it");
    }
  }
  const DetectionHealth detection = assess_detection(context_.model, field_monitor_.get_health(),
                                                     action.result.test_event->contingency);
  if (detection.state == DetectionState::partial) {
    faults.emplace_back("an opening at one end of the line would not be detected");
  }
  std::ranges::copy(detection.input_faults, std::back_inserter(faults));
  // A fault that the test has found may have ended since.
  if (faults.empty() && recorded.state == CommandState::failed) {
    outcome.state = recorded.state;
    outcome.message = recorded.message;
    return outcome;
  }
  outcome.state = faults.empty() ? CommandState::completed : CommandState::failed;
  if (!outcome.unconfirmed_feeders.empty()) {
    outcome.state = faults.empty() ? CommandState::unconfirmed : outcome.state;
    faults.push_back(fmt::format("{} targets are not heard", outcome.unconfirmed_feeders.size()));
  }
  outcome.message = fmt::format("{}", fmt::join(faults, "; "));
  return outcome;
}

void CommandTracker::advance(bool has_pending_order, TimePoint now) {
  if (!context_.consensus.is_ready_leader || !checks_.try_acquire(now)) {
    return;
  }
  for (const auto& action : view_recent_commands(context_.get_history())) {
    const FieldCommand& command = *action->field_command;
    const CommandOutcome& recorded = command.outcome;
    const bool may_change =
        now < (command.kind == FieldCommandKind::restoration
                   ? restorations_.get_end_time(command.decided_at)
                   : command.decided_at + restoration_life) &&
        (recorded.state != CommandState::completed || !recorded.unconfirmed_feeders.empty() ||
         (command.kind == FieldCommandKind::manual_shed &&
          now < make_manual_demand(context_, action).ends_at));
    if (recorded.state != CommandState::in_progress && !may_change) {
      continue;
    }
    CommandOutcome outcome =
        command.kind == FieldCommandKind::manual_shed   ? assess_manual_shed(action, now)
        : command.kind == FieldCommandKind::restoration ? assess_restoration(*action, now)
                                                        : assess_functional_test(*action, now);
    const bool may_still_open =
        has_pending_order && command.kind == FieldCommandKind::manual_shed &&
        recorded.state == CommandState::in_progress && outcome.state != CommandState::completed;
    if (outcome != recorded && !may_still_open) {
      context_.outbox.proposals.emplace_back(
          RecordCommandOutcome{action->request_id, std::move(outcome)});
    }
  }
}

void add_command_alarms(const ControllerContext& context, std::vector<Alarm>& alarms) {
  // A restoration whose feeders a later one has taken over raises no alarm of its own.
  std::vector<std::span<const FeederId>> later_restorations;
  const auto is_taken_over = [&](FeederId feeder) {
    return std::ranges::any_of(later_restorations | std::views::reverse, [&](auto feeders) {
      return std::ranges::binary_search(feeders, feeder);
    });
  };
  for (const auto& action : view_recent_commands(context.get_history())) {
    const CommandOutcome& outcome = action->field_command->outcome;
    if (action->field_command->kind == FieldCommandKind::restoration) {
      const bool is_resolved =
          outcome.state == CommandState::completed ||
          std::ranges::all_of(subtract_feeders(action->result.feeders, outcome.operated_feeders),
                              is_taken_over);
      later_restorations.emplace_back(action->result.feeders);
      if (is_resolved) {
        continue;
      }
    }
    if (outcome.state == CommandState::completed && outcome.jammed_feeders.empty()) {
      continue;
    }
    const std::string subject = fmt::format("command:{}", action->field_command->id);
    if (outcome.state != CommandState::in_progress && outcome.state != CommandState::completed) {
      add_alarm(alarms, alarm_names::command_failed, subject,
                fmt::format("{}: {}", action->description, outcome.message));
      alarms.back().is_latched = true;
    }
    if (!outcome.jammed_feeders.empty()) {
      const auto feeders = make_elements(ElementKind::feeder, outcome.jammed_feeders);
      add_alarm(alarms, alarm_names::breaker_failed, subject,
                list_first_names(context.model, feeders), feeders);
      alarms.back().is_latched = true;
    }
  }
}

}  // namespace ras
