#include "controller/backup_shed/shed_demand.hpp"

#include <ranges>
#include <set>

#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::size_t max_episode_count = 128;

void add_confirmation(const TripRecord& trip, ShedDemand& demand) {
  // A substation on its local default opens feeders outside the entry.
  FeederCommand& command =
      demand.commands
          .try_emplace(trip.actuator.get_feeder(), FeederCommand{trip.commanded_at, no_deadline})
          .first->second;
  if (!command.has_outcome(TripOutcome::tripped)) {
    command.confirmation = trip;
    command.expires_at = std::min(command.expires_at, trip.commanded_at + timing::event_life);
  }
}

bool is_order_of(const ShedDemand& demand, const TripOrder& order) {
  return demand.action ? order.request_id == demand.action->request_id
                       : std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
                           return event->record.id == order.get_replaced_event();
                         });
}

void add_commands(const StateContext& context, ShedDemand& demand) {
  for (const TripOrder& order : context.state.get_orders().trips) {
    if (is_order_of(demand, order)) {
      demand.last_command_at = demand.last_order_at = order.issued_at;
      for (const FeederId feeder : order.feeders) {
        demand.commands[feeder] = {order.issued_at, order.expires_at};
      }
    }
  }
  std::span<const FeederId> earlier;
  for (const EventPointer& event : demand.episode) {
    const TimePoint detected_at = event->record.detected_at;
    const std::span<const FeederId> entry = event->is_monitor_only ? earlier : event->entry.feeders;
    for (const FeederId feeder : subtract_feeders(entry, earlier)) {
      FeederCommand& command =
          demand.commands.try_emplace(feeder, FeederCommand{detected_at}).first->second;
      // An order can select a feeder that an event has opened before that event was committed.
      command.issued_at = std::min(command.issued_at, detected_at);
      command.expires_at = std::max(command.expires_at, detected_at + timing::event_life);
    }
    earlier = event->entry.feeders;
    demand.last_command_at = std::max(demand.last_command_at, detected_at);
    for (const StoredTrip& stored : event->trips) {
      if (!stored.is_inferred &&
          (!event->is_monitor_only || stored.trip.outcome != TripOutcome::blocked)) {
        add_confirmation(stored.trip, demand);
      }
    }
  }
  const TripCause order_cause = demand.action ? TripCause::manual : TripCause::makeup;
  const std::vector<TripRecord>& trips = *context.get_history().other_trips;
  for (const TripRecord& trip : std::ranges::subrange(
           std::ranges::lower_bound(trips, demand.started_at - timing::trip_deadline, {},
                                    &TripRecord::commanded_at),
           trips.end())) {
    const auto command = demand.commands.find(trip.actuator.get_feeder());
    if (trip.cause == order_cause && command != demand.commands.end() &&
        trip.commanded_at >= command->second.issued_at - timing::trip_deadline &&
        trip.commanded_at <= command->second.expires_at) {
      add_confirmation(trip, demand);
    }
  }
}

double compute_carried_surplus_mw(const History& history, std::span<const EventPointer> episode) {
  double surplus_mw = -episode.back()->carried_mw;
  for (const CarriedEvent& carried : episode.front()->carried_events) {
    double earlier_mw = 0;
    for (const EventPointer& event : history.find_episode(carried.id)) {
      // The local default's entry is only a prediction.
      double default_mw = 0;
      for (const auto& [trip, is_inferred] : event->trips) {
        default_mw += trip.cause == TripCause::local_default ? trip.load_mw : 0;
      }
      surplus_mw += event->record.id == carried.id
                        ? std::max(default_mw, event->entry.load_mw - earlier_mw)
                        : 0;
      earlier_mw = event->entry.load_mw;
    }
  }
  return std::max(0.0, surplus_mw);
}

/// A blocked shed is not replaced, also after the release of the outputs.
bool is_entry_required(const EstimateContext& context, const StoredEvent& event, TimePoint now) {
  const Settings& settings = context.get_history().settings.back()->settings;
  return !event.is_monitor_only &&
         settings.modes[event.record.id.contingency] == ContingencyMode::armed &&
         context.estimator.elements.estimate_loss(event.record, now) != ElementState::returned;
}

UnitOutputs list_required_units(const EstimateContext& context,
                                std::span<const EventPointer> episode, TimePoint now) {
  UnitOutputs required;
  const UnitOutputs* earlier = nullptr;
  for (const EventPointer& event : episode) {
    for (const auto& [unit, output_mw] : event->entry.units) {
      if ((earlier == nullptr || !earlier->contains(unit)) &&
          is_entry_required(context, *event, now)) {
        required[unit] = output_mw;
      }
    }
    earlier = &event->entry.units;
  }
  return required;
}

/// The entry's MW, without those of an element that has returned or has been disarmed since.
/// Absent if that leaves no event.
std::optional<double> compute_required_mw(const EstimateContext& context,
                                          std::span<const EventPointer> episode, TimePoint now) {
  std::optional<double> required_mw;
  double earlier_mw = 0;
  for (const EventPointer& event : episode) {
    if (is_entry_required(context, *event, now)) {
      required_mw = required_mw.value_or(0) + event->entry.load_mw - earlier_mw;
    }
    earlier_mw = event->entry.load_mw;
  }
  return required_mw;
}

ShedDemand describe_manual_shed(const StateContext& context,
                                std::shared_ptr<const OperatorAction> action) {
  const FieldCommand& command = *action->field_command;
  ShedDemand demand;
  demand.action = std::move(action);
  demand.table = context.get_history().find_active_table(command.decided_at);
  demand.required_mw = command.requested_mw;
  demand.started_at = command.decided_at;
  demand.ends_at =
      std::min(command.decided_at + timing::scale_to_network(BackupShedParameters::manual_window),
               command.cancelled_at.value_or(no_deadline));
  // A restoration of one of its zones ends it.
  for (const FeederId feeder : demand.action->result.feeders) {
    const auto& restorations = context.state.get_orders().restorations;
    if (const auto restored = restorations.find(context.get_model().get_feeder_zone(feeder));
        restored != restorations.end() && restored->second > demand.started_at) {
      demand.ends_at = std::min(demand.ends_at, restored->second);
    }
  }
  return demand;
}

}  // namespace

const LoopAction* find_loop_action(const History& history, const TripOrder& order) {
  auto newest_first = history.loop_actions | std::views::reverse;
  const auto action = std::ranges::find(newest_first, order.issued_at,
                                        [](const auto& item) { return item->order.issued_at; });
  return action != newest_first.end() ? action->get() : nullptr;
}

bool is_radial_supply(const StateContext& context, const TablePointer& table,
                      const EventRecord& event) {
  if (event.lost_supply_kw) {
    return !has_no_lost_supply(event);
  }
  const ContingencyId id = event.id.contingency;
  if (!table || context.get_model().contingencies[id].kind != ContingencyKind::line) {
    return false;
  }
  const auto decoded = context.state.get_decoded_tables().get_table(*table);
  const auto& singles = decoded->details.contingencies;
  return id < singles.size() && singles[id].radial_supply_mw > 0;
}

std::vector<const CommandedShed*> list_commanded_sheds(std::span<const ShedDemand> demands) {
  std::vector<const CommandedShed*> sheds;
  for (const ShedDemand& demand : demands) {
    sheds.push_back(&demand);
  }
  return sheds;
}

bool is_order_needed(const TelemetryContext& context, const TripOrder& order, TimePoint now) {
  const History& history = context.get_history();
  if (history.is_monitor_only()) {
    return false;
  }
  if (order.cause == TripCause::manual) {
    const auto shed = history.find_action(order.request_id);
    return !shed || !shed->field_command || !shed->field_command->cancelled_at;
  }
  if (const auto event = order.get_replaced_event()) {
    // The next plan counts what the frequency loop has shed since this one.
    return compute_required_mw(context, history.find_episode(*event), now) &&
           !context.estimator.openings.has_trip_since(TripCause::frequency_loop, order.issued_at);
  }
  const auto is_overloaded = [&](const MeasuredOverload& overload) {
    return std::ranges::any_of(
        std::array{PointKind::branch_from, PointKind::branch_to}, [&](PointKind end) {
          return std::abs(context.telemetry.find_point({end, overload.branch})->value) >
                 context.get_model().branches[overload.branch].emergency_rating_mw;
        });
  };
  const LoopAction* const action = find_loop_action(history, order);
  return action != nullptr && std::ranges::any_of(action->overloads, is_overloaded);
}

bool uses_real_version(std::span<const EventPointer> episode) {
  const Version version = episode.back()->entry.table.version;
  std::set<Version> trip_versions;
  for (const EventPointer& event : episode) {
    for (const auto* const trips : {&event->trips, &event->unit_trips}) {
      for (const StoredTrip& stored : *trips) {
        if (!stored.is_inferred && stored.trip.cause == TripCause::table) {
          trip_versions.insert(stored.trip.version);
        }
      }
    }
  }
  // A report with no table can be given a version that was committed and never reached the field.
  return trip_versions.empty() ? version != default_version &&
                                     episode.front()->record.table.version != default_version
                               : trip_versions.contains(version);
}

std::vector<EventPointer> list_deferring_events(const History& history) {
  std::vector<EventPointer> events;
  for (const std::vector<EventPointer>& episode : history.get_episodes(max_episode_count)) {
    if (episode.back()->deferred_mw > 0) {
      events.push_back(episode.back());
    }
  }
  return events;
}

ShedDemand make_manual_demand(const StateContext& context,
                              std::shared_ptr<const OperatorAction> action) {
  ShedDemand demand = describe_manual_shed(context, std::move(action));
  add_commands(context, demand);
  return demand;
}

std::vector<ShedDemand> list_shed_demands(const EstimateContext& context, TimePoint now) {
  const History& history = context.get_history();
  std::vector<ShedDemand> demands;
  for (std::vector<EventPointer>& episode : history.get_episodes(max_episode_count)) {
    const TimePoint ends_at = episode.back()->get_comparable_time() +
                              timing::scale_to_telemetry(BackupShedParameters::episode_window);
    if (now >= ends_at + relief_window || episode.back()->is_monitor_only) {
      continue;
    }
    ShedDemand& demand = demands.emplace_back();
    demand.episode = std::move(episode);
    demand.table = history.find_table(demand.episode.back()->entry.table);
    demand.started_at = demand.episode.front()->record.detected_at;
    demand.ends_at = ends_at;
    if (now < demand.ends_at) {
      const auto required_mw = compute_required_mw(context, demand.episode, now);
      demand.required_mw = required_mw.value_or(0);
      demand.required_units = list_required_units(context, demand.episode, now);
      demand.carried_surplus_mw = compute_carried_surplus_mw(history, demand.episode);
      if (!required_mw || !uses_real_version(demand.episode) || history.is_monitor_only()) {
        demand.ends_at = now;
      }
    }
  }
  for (const auto& action : history.actions | std::views::reverse) {
    const auto& command = action->field_command;
    if (command && (now >= command->decided_at + relief_window ||
                    command->id <= context.state.get_orders().command_count_at_time_step)) {
      break;
    }
    if (command && command->kind == FieldCommandKind::manual_shed) {
      demands.push_back(describe_manual_shed(context, action));
    }
  }
  std::ranges::stable_sort(demands, {}, &ShedDemand::started_at);
  const auto oldest_active =
      std::ranges::find_if(demands, [&](const ShedDemand& demand) { return now < demand.ends_at; });
  const TimePoint since = oldest_active == demands.end() ? no_deadline : oldest_active->started_at;
  std::erase_if(demands, [&](const ShedDemand& demand) { return demand.ends_at < since; });
  for (ShedDemand& demand : demands) {
    add_commands(context, demand);
  }
  return demands;
}

}  // namespace ras
