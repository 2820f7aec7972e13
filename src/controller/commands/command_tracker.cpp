#include "controller/commands/command_tracker.hpp"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "arming/optimization/makeup.hpp"
#include "controller/alarms/alarm_conditions.hpp"
#include "controller/alarms/detection_health.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/commands/command_evidence.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/tracking/event_summary.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A manual shed has completed with this share of the requested load.
constexpr double min_completed_share = 0.95;
/// A substation paces its confirmations. In this time for each target, it has sent them three
/// times.
constexpr Duration confirmation_time_per_target = 1ms;

auto view_recent_commands(const History& history) {
  return history.actions | std::views::reverse |
         std::views::filter([](const auto& action) { return action->field_command.has_value(); });
}

/// The feeders that an event or a stage is confirmed to have opened while the demand commanded
/// them.
std::set<FeederId> list_other_trips(const History& history, const ShedDemand& demand) {
  std::set<FeederId> feeders;
  const auto add_trip = [&](const TripRecord& trip) {
    const auto command = demand.commands.find(trip.actuator.get_feeder());
    if (command != demand.commands.end() && trip.cause != TripCause::manual &&
        trip.outcome == TripOutcome::tripped &&
        trip.commanded_at >= demand.started_at - timing::event_life &&
        trip.commanded_at <= command->second.expires_at) {
      feeders.insert(trip.actuator.get_feeder());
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
std::vector<FeederId> take_feeders_opened_later(const EstimateContext& context,
                                                const CommandOutcome& recorded,
                                                ShedDemand& demand) {
  std::vector<FeederId> feeders;
  const auto& ledger = context.state.get_ledger().get_entries();
  const std::set<FeederId> other_trips = list_other_trips(context.get_history(), demand);
  for (const auto& [feeder, command] : demand.commands) {
    const TimePoint opened_at = context.estimator.breakers.get_opening_time(feeder);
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

/// Removes the feeders whose commands a substation has blocked. They have not failed.
std::vector<FeederId> take_blocked_feeders(const ShedDemand& demand, CommandOutcome& outcome) {
  std::vector<FeederId> feeders;
  for (const auto& [feeder, command] : demand.commands) {
    if (command.has_outcome(TripOutcome::blocked)) {
      feeders.push_back(feeder);
    }
  }
  outcome.failed_feeders = subtract_feeders(outcome.failed_feeders, feeders);
  outcome.unconfirmed_feeders = subtract_feeders(outcome.unconfirmed_feeders, feeders);
  return feeders;
}

bool has_blocked_trip(const StoredEvent& event) {
  const auto is_blocked = [](const StoredTrip& stored) {
    return stored.trip.outcome == TripOutcome::blocked;
  };
  return std::ranges::any_of(event.trips, is_blocked) ||
         std::ranges::any_of(event.unit_trips, is_blocked);
}

/// Whether only telemetry shows an opening so far, which an event may have caused.
bool awaits_confirmation(const ShedDemand& demand, const ShedAccount& account, TimePoint now) {
  return std::ranges::any_of(account.opened_feeders, [&](FeederId feeder) {
    const FeederCommand& command = demand.commands.at(feeder);
    return !command.has_outcome(TripOutcome::tripped) && now < command.expires_at;
  });
}

bool may_outcome_change(const StateContext& context,
                        const std::shared_ptr<const OperatorAction>& action, TimePoint now) {
  const FieldCommand& command = *action->field_command;
  const CommandOutcome& outcome = command.outcome;
  if (outcome.state == CommandState::in_progress) {
    return true;
  }
  if (command.kind == FieldCommandKind::restoration) {
    return outcome.state == CommandState::unconfirmed &&
           now < command.get_expiry() + restoration_life;
  }
  if (outcome.state == CommandState::failed || now >= command.decided_at + restoration_life) {
    return false;
  }
  return outcome.state != CommandState::completed || !outcome.unconfirmed_feeders.empty() ||
         (command.kind == FieldCommandKind::manual_shed &&
          now < make_manual_demand(context, action).ends_at);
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
  // Likewise, a closed one can have opened and been closed again during the outage.
  std::vector<FeederId> failed_feeders = account.failed_feeders;
  std::erase_if(failed_feeders, [&](FeederId feeder) {
    return !demand.commands.at(feeder).confirmation &&
           !std::ranges::binary_search(recorded.failed_feeders, feeder) &&
           may_still_confirm(
               context_, feeder, demand.started_at, now,
               timing::scale_to_telemetry(CommandParameters::reclosed_confirmation_timeout));
  });
  CommandOutcome outcome{
      .actual_mw = account.opened_mw,
      .operated_feeders = account.opened_feeders,
      .failed_feeders = failed_feeders,
      .unconfirmed_feeders = subtract_feeders(
          unite_feeders(unite_feeders(action->result.feeders, account.failed_feeders),
                        unite_feeders(account.pending_feeders, account.unknown_feeders)),
          unite_feeders(account.opened_feeders, failed_feeders))};
  std::ranges::copy_if(account.failed_feeders, std::back_inserter(outcome.jammed_feeders),
                       [&](FeederId feeder) {
                         return demand.commands.at(feeder).has_outcome(TripOutcome::breaker_failed);
                       });
  outcome.unconfirmed_feeders = subtract_feeders(outcome.unconfirmed_feeders, opened_later);
  outcome.failed_feeders = unite_feeders(outcome.failed_feeders, opened_later);
  outcome.jammed_feeders = unite_feeders(outcome.jammed_feeders,
                                         intersect_feeders(recorded.jammed_feeders, opened_later));
  const std::vector<FeederId> blocked_feeders = take_blocked_feeders(demand, outcome);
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
    if (!blocked_feeders.empty()) {
      outcome.message += fmt::format("; monitor-only blocked {} feeders", blocked_feeders.size());
    }
  }
  return outcome;
}

CommandOutcome CommandTracker::assess_functional_test(const OperatorAction& action,
                                                      TimePoint now) const {
  const History& history = context_.get_history();
  const EventPointer event = history.find_event(*action.result.test_event);
  CommandOutcome outcome;
  std::vector<std::string> faults;
  const CommandOutcome& recorded = action.field_command->outcome;
  const TimePoint decided_at = action.field_command->decided_at;
  // The log is in order, so a later table shows that the confirmations would have been committed.
  const std::ptrdiff_t target_count = event ? std::ssize(event->entry.feeders) : 0;
  const TimePoint due_at =
      decided_at + test_lead + 2 * timing::event_life + target_count * confirmation_time_per_target;
  const bool is_due = history.find_newest_table()->image.id.snapshot_time >= due_at ||
                      now >= due_at + timing::table_life;
  if (event) {
    const auto assess_targets = [&](const auto& targets, const auto& trips,
                                    const auto& recorded_failures, auto& operated, auto& failed,
                                    auto& unconfirmed) {
      for (const auto& [id, stored] : trips) {
        if (stored.trip.commanded_at <= event->record.detected_at + timing::trip_deadline) {
          operated.push_back(id);
        }
      }
      for (const auto id : targets) {
        if (!std::ranges::binary_search(operated, id)) {
          const bool has_failed = trips.contains(id) ||
                                  std::ranges::binary_search(recorded_failures, id) ||
                                  !may_still_confirm(context_, id, decided_at, now);
          (has_failed && is_due ? failed : unconfirmed).push_back(id);
        }
      }
    };
    assess_targets(event->entry.feeders, collect_episode_trips({&event, 1}),
                   recorded.failed_feeders, outcome.operated_feeders, outcome.failed_feeders,
                   outcome.unconfirmed_feeders);
    assess_targets(list_unit_ids(event->entry.units), collect_unit_trips({&event, 1}),
                   recorded.failed_units, outcome.operated_units, outcome.failed_units,
                   outcome.unconfirmed_units);
  }
  const std::size_t failed_count = outcome.failed_feeders.size() + outcome.failed_units.size();
  const std::size_t unconfirmed_count =
      outcome.unconfirmed_feeders.size() + outcome.unconfirmed_units.size();
  if (!is_due && (!event || unconfirmed_count > 0)) {
    return outcome;
  }
  // Only late evidence changes a result, and not the detectors' later state.
  if (recorded.state != CommandState::in_progress &&
      outcome.operated_feeders == recorded.operated_feeders &&
      outcome.failed_feeders == recorded.failed_feeders &&
      outcome.operated_units == recorded.operated_units &&
      outcome.failed_units == recorded.failed_units) {
    return recorded;
  }
  if (!event) {
    faults.emplace_back("no detector sent the test event in time");
  } else if (failed_count > 0) {
    faults.push_back(
        fmt::format("{} targets were not commanded within the deadline", failed_count));
  }
  if (const TablePointer table = event ? history.find_table(event->entry.table) : nullptr;
      table && event->entry.feeders.empty() && event->entry.units.empty()) {
    const TableDetails details = decode_stored_details(*table);
    const ContingencyId id = event->record.id.contingency;
    if (id < details.contingencies.size() && details.contingencies[id].shortfall_mw > 0) {
      faults.emplace_back("the loss needs a shed, but the table has no target for it");
    }
  }
  const DetectionHealth detection = assess_detection(
      context_.get_model(), field_monitor_.get_health(), action.result.test_event->contingency);
  if (detection.state == DetectionState::partial) {
    faults.emplace_back("an opening at one end of the line would not be detected");
  }
  std::ranges::copy(detection.input_faults, std::back_inserter(faults));
  const bool is_blocked = event && (event->is_monitor_only || has_blocked_trip(*event));
  const bool is_block_expected = is_blocked && history.was_monitor_only(event->record.detected_at);
  if (is_blocked && !is_block_expected) {
    faults.emplace_back("the switch is off, but substations have blocked the test commands");
  }
  outcome.state = faults.empty() ? CommandState::completed : CommandState::failed;
  if (unconfirmed_count > 0) {
    outcome.state = faults.empty() ? CommandState::unconfirmed : outcome.state;
    faults.push_back(fmt::format("{} targets are not heard", unconfirmed_count));
  }
  if (is_block_expected) {
    faults.emplace_back("monitor-only has blocked the test commands at the substations");
  }
  outcome.message = fmt::format("{}", fmt::join(faults, "; "));
  return outcome;
}

void CommandTracker::advance(bool has_pending_order, TimePoint now) {
  if (!context_.consensus.is_ready_leader) {
    restorations_.discard_order_times();
    return;
  }
  if (!checks_.try_acquire(now)) {
    return;
  }
  for (const auto& action : view_recent_commands(context_.get_history())) {
    const FieldCommand& command = *action->field_command;
    const CommandOutcome& recorded = command.outcome;
    if (!may_outcome_change(context_, action, now)) {
      continue;
    }
    CommandOutcome outcome = command.kind == FieldCommandKind::manual_shed
                                 ? assess_manual_shed(action, now)
                             : command.kind == FieldCommandKind::restoration
                                 ? restorations_.assess_restoration(*action, now)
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

void add_command_alarms(const StateContext& context, std::vector<Alarm>& alarms) {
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
    if (outcome.state != CommandState::in_progress && outcome.state != CommandState::completed &&
        !action->field_command->cancelled_at) {
      add_alarm(alarms, alarm_names::command_failed, subject,
                fmt::format("{}: {}", action->description, outcome.message));
      alarms.back().is_latched = true;
    }
    if (!outcome.jammed_feeders.empty()) {
      const auto feeders = make_elements(ElementKind::feeder, outcome.jammed_feeders);
      add_alarm(alarms, alarm_names::breaker_failed, subject,
                list_first_names(context.get_model(), feeders), feeders);
      alarms.back().is_latched = true;
    }
  }
}

}  // namespace ras
