#include "controller/backup_shed/shed_demand.hpp"

#include <ranges>
#include <set>

#include "controller/backup_shed/shed_state.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// After an episode's latest event. It spans a change of leader.
constexpr Duration episode_window = 8s;
/// Withheld relief that is not needed yet stays available until the flows have settled.
constexpr Duration withheld_window = 90s;
/// An operator who waits for the result does not expect breakers to open later than this.
constexpr Duration manual_window = 6s;
constexpr std::size_t max_episode_count = 128;

void add_confirmation(const TripRecord& trip, ShedDemand& demand) {
  // A substation on its local default opens feeders outside the entry.
  FeederCommand& command =
      demand.commands.try_emplace(trip.feeder, FeederCommand{trip.commanded_at, no_deadline})
          .first->second;
  if (!command.has_outcome(TripOutcome::tripped)) {
    command.confirmation = trip;
    command.expires_at = std::min(command.expires_at, trip.commanded_at + timing::event_life);
  }
}

bool is_order_of(const ShedDemand& demand, const TripOrder& order) {
  return demand.action ? order.request_id == demand.action->request_id
                       : order.event && std::ranges::any_of(demand.episode, [&](const auto& event) {
                           return event->record.id == order.event->id;
                         });
}

void add_commands(const ControllerContext& context, ShedDemand& demand) {
  for (const TripOrder& order : context.state.get_orders().trips) {
    if (is_order_of(demand, order)) {
      demand.last_command_at = order.issued_at;
      for (const FeederId feeder : order.feeders) {
        demand.commands[feeder] = {order.issued_at, order.expires_at};
      }
    }
  }
  std::span<const FeederId> earlier;
  for (const EventPointer& event : demand.episode) {
    const TimePoint detected_at = event->record.detected_at;
    for (const FeederId feeder : subtract_feeders(event->entry.feeders, earlier)) {
      FeederCommand& command =
          demand.commands.try_emplace(feeder, FeederCommand{detected_at}).first->second;
      // An order can select a feeder that an event has opened before that event was committed.
      command.issued_at = std::min(command.issued_at, detected_at);
      command.expires_at = std::max(command.expires_at, detected_at + timing::event_life);
    }
    earlier = event->entry.feeders;
    demand.last_command_at = std::max(demand.last_command_at, detected_at);
    for (const StoredTrip& stored : event->trips) {
      if (!stored.is_inferred) {
        add_confirmation(stored.trip, demand);
      }
    }
  }
  if (!demand.action) {
    return;
  }
  for (const TripRecord& trip : *context.get_history().other_trips) {
    const auto command = demand.commands.find(trip.feeder);
    if (trip.cause == TripCause::manual && command != demand.commands.end() &&
        trip.commanded_at >= command->second.issued_at - timing::trip_deadline &&
        trip.commanded_at <= command->second.expires_at) {
      add_confirmation(trip, demand);
    }
  }
}

/// Whether a target of the episode has not opened, and explains a low frequency at measured_at.
bool has_uncovered_target(const ControllerContext& context, std::span<const EventPointer> episode,
                          TimePoint measured_at) {
  // After this time, or after a later episode, the supply can have returned and been lost again.
  constexpr Duration max_replacement_delay = 30s;
  if (measured_at > episode.back()->record.detected_at + max_replacement_delay ||
      std::ranges::any_of(context.get_history().events | std::views::reverse |
                              std::views::take_while([&](const EventPointer& event) {
                                return event->get_comparable_time() >
                                       episode.back()->get_comparable_time();
                              }),
                          [](const EventPointer& event) { return !event->record.id.is_test; })) {
    return false;
  }
  const FrequencyModel& frequency = context.model.frequency;
  const auto has_opened = [&](FeederId feeder) {
    return context.estimator.breakers.has_opened_since(feeder, episode.front()->record.detected_at);
  };
  return !std::ranges::all_of(episode.back()->entry.feeders, has_opened) &&
         context.telemetry.get_frequency_meter().find_time_below(
             frequency, frequency.nominal_hz - context.estimator.parameters.min_deficit_drop_hz,
             measured_at - get_max_report_gap(), measured_at);
}

/// While a supply runs down its shed is a surplus. The substations can then close a part of it, and
/// a failed target cannot be replaced yet. In both cases, the make-up follows the run-down.
bool is_run_down_followed(const ControllerContext& context, std::span<const EventPointer> episode,
                          const EventRecord& event, const LossEstimate& loss) {
  const auto is_reclosed = [&](FeederId feeder) {
    return context.estimator.openings.is_reclosed_on_overfrequency(feeder, event.detected_at);
  };
  return loss.run_down && (std::ranges::any_of(episode.back()->entry.feeders, is_reclosed) ||
                           (loss.run_down->has_fallen &&
                            has_uncovered_target(context, episode, loss.run_down->measured_at)));
}

/// Sets what the estimator shows of the episode's elements. Returns whether a run-down is followed.
bool describe_outage(const ControllerContext& context, ShedDemand& demand, TimePoint now) {
  bool has_run_down = false;
  demand.outage_measured_at = no_deadline;
  for (const EventPointer& event : demand.episode) {
    const EventRecord& record = event->record;
    const LossEstimate loss = context.estimator.elements.estimate_loss(record, now);
    const bool is_followed = is_run_down_followed(context, demand.episode, record, loss);
    has_run_down |= is_followed;
    demand.has_lost_supply |=
        context.model.contingencies[record.id.contingency].kind != ContingencyKind::line ||
        is_radial_supply(context, demand.table, record.id.contingency);
    demand.outage_measured_at = std::min(demand.outage_measured_at, loss.outage_measured_at);
    if (event == demand.episode.front()) {
      // A supply that is measured running down has not returned, whatever gap there has been.
      demand.has_telemetry_gap =
          loss.has_telemetry_gap &&
          !(is_followed && loss.run_down->measured_at >= now - get_max_report_gap());
    }
  }
  return has_run_down;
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

/// Whether a restoration of the zone undoes part of the demand. A restoration of all zones does.
bool is_undone_by_zone(const ControllerContext& context, const ShedDemand& demand, ZoneId zone) {
  const auto is_in_zone = [&](FeederId feeder) {
    return context.model.get_feeder_zone(feeder) == zone;
  };
  if (demand.action) {
    return std::ranges::any_of(demand.action->result.feeders, is_in_zone);
  }
  const PrefixEntry& entry = demand.episode.back()->entry;
  return (entry.feeders.empty() && entry.withheld_feeders.empty()) ||
         std::ranges::any_of(entry.feeders, is_in_zone) ||
         std::ranges::any_of(entry.withheld_feeders, is_in_zone) ||
         std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
           return std::ranges::any_of(event->makeup_feeders, is_in_zone);
         });
}

bool has_reclosed_feeder(const ControllerContext& context, const ShedDemand& demand,
                         TimePoint since) {
  const auto has_reclosed = [&](FeederId feeder) {
    return context.estimator.breakers.get_reclose_time(feeder) >= since;
  };
  return std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
    return std::ranges::any_of(event->entry.feeders, has_reclosed) ||
           std::ranges::any_of(event->makeup_feeders, has_reclosed);
  });
}

/// Whether a feeder of the episode has closed since its latest event, other than by an
/// over-frequency reclose.
bool has_restored_feeder(const ControllerContext& context, const ShedDemand& demand) {
  const History& history = context.get_history();
  const TimePoint detected_at = demand.episode.back()->record.detected_at;
  const auto is_restored = [&](FeederId feeder) {
    const TimePoint closed_at = context.estimator.breakers.get_reclose_time(feeder);
    // A substation's reclose alarm names no feeder, so only the tables rule out a restoration.
    const auto has_listed_reclose = [&](const TablePointer& table) {
      return table->image.header.recloses_feeders && table->image.id.snapshot_time > detected_at &&
             table->image.header.activation_time <= closed_at;
    };
    const TablePointer active = history.find_active_table(closed_at);
    const bool is_table_retained =
        active && closed_at < active->image.header.activation_time + 2 * timing::table_period;
    return closed_at > detected_at &&
           (!context.estimator.openings.is_reclosed_on_overfrequency(feeder, detected_at) ||
            !is_table_retained ||
            std::ranges::any_of(std::views::values(history.tables), has_listed_reclose));
  };
  return std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
    return std::ranges::any_of(event->entry.feeders, is_restored) ||
           std::ranges::any_of(event->makeup_feeders, is_restored);
  });
}

void end_at_restoration(const ControllerContext& context, ShedDemand& demand) {
  for (const auto& [zone, restored_at] : context.state.get_orders().restorations) {
    const bool is_later =
        demand.action
            ? restored_at > demand.started_at
            : is_restoration_after(restored_at, demand.episode.back()->record.detected_at);
    // The overload that deferred load is to relieve can hold the restoration.
    if (is_later && restored_at < demand.ends_at && is_undone_by_zone(context, demand, zone) &&
        (!demand.has_deferred_load() || has_reclosed_feeder(context, demand, restored_at))) {
      demand.ends_at = restored_at;
    }
  }
}

ShedDemand describe_manual_shed(const ControllerContext& context,
                                std::shared_ptr<const OperatorAction> action) {
  const FieldCommand& command = *action->field_command;
  ShedDemand demand;
  demand.is_manual = true;
  demand.action = std::move(action);
  demand.table = context.get_history().find_active_table(command.decided_at);
  demand.required_mw = command.requested_mw;
  demand.started_at = command.decided_at;
  demand.ends_at = std::min(command.decided_at + timing::scale_to_network(manual_window),
                            command.cancelled_at.value_or(no_deadline));
  end_at_restoration(context, demand);
  return demand;
}

}  // namespace

bool is_radial_supply(const ControllerContext& context, const TablePointer& table,
                      ContingencyId id) {
  if (!table || context.model.contingencies[id].kind != ContingencyKind::line) {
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

std::optional<double> compute_required_mw(const ControllerContext& context,
                                          std::span<const EventPointer> episode, TimePoint now) {
  const Settings& settings = context.get_history().settings.back()->settings;
  std::optional<double> required_mw;
  double earlier_mw = 0;
  for (const EventPointer& event : episode) {
    const LossEstimate loss = context.estimator.elements.estimate_loss(event->record, now);
    const bool is_followed = is_run_down_followed(context, episode, event->record, loss);
    const double event_mw = event->entry.load_mw - earlier_mw - (is_followed ? loss.output_mw : 0);
    if (settings.modes[event->record.id.contingency] == ContingencyMode::armed &&
        (is_followed ? event_mw > 0 : !loss.carries_power())) {
      required_mw = required_mw.value_or(0) + event_mw;
    }
    earlier_mw = event->entry.load_mw;
  }
  return required_mw;
}

bool uses_real_version(std::span<const EventPointer> episode) {
  const Version version = episode.back()->entry.table.version;
  std::set<Version> trip_versions;
  for (const EventPointer& event : episode) {
    for (const StoredTrip& stored : event->trips) {
      if (!stored.is_inferred && stored.trip.cause == TripCause::table) {
        trip_versions.insert(stored.trip.version);
      }
    }
  }
  // A report with no table can be given a version that was committed and never reached the field.
  return trip_versions.empty() ? version != default_version &&
                                     episode.front()->record.table.version != default_version
                               : trip_versions.contains(version);
}

ShedDemand make_manual_demand(const ControllerContext& context,
                              std::shared_ptr<const OperatorAction> action) {
  ShedDemand demand = describe_manual_shed(context, std::move(action));
  add_commands(context, demand);
  return demand;
}

std::vector<ShedDemand> list_shed_demands(const ControllerContext& context, TimePoint now) {
  const History& history = context.get_history();
  std::vector<ShedDemand> demands;
  for (std::vector<EventPointer>& episode : history.get_episodes(max_episode_count)) {
    if (now >= episode.back()->get_comparable_time() + relief_window &&
        episode.back()->deferred_mw == 0) {
      continue;
    }
    ShedDemand& demand = demands.emplace_back();
    demand.episode = std::move(episode);
    demand.table = history.find_table(demand.episode.back()->entry.table);
    demand.started_at = demand.episode.front()->record.detected_at;
    const StoredEvent& latest = *demand.episode.back();
    demand.ends_at =
        latest.record.detected_at +
        (latest.deferred_mw > 0 ? relief_window : timing::scale_to_telemetry(episode_window));
    const TimePoint run_down_end =
        latest.record.detected_at + context.estimator.parameters.loss_horizon;
    const bool has_run_down = now < std::max(run_down_end, demand.ends_at) &&
                              describe_outage(context, demand, now) && now < run_down_end;
    if (has_run_down) {
      demand.ends_at = std::max(demand.ends_at, run_down_end);
    }
    if (now >= demand.ends_at && latest.entry.withheld_mw > 0) {
      demand.is_relief_only = true;
      demand.ends_at = latest.record.detected_at + withheld_window;
    }
    // The lost supply can hold a restoration, and the reclosed load must then still be replaced.
    if (!has_run_down || has_restored_feeder(context, demand)) {
      end_at_restoration(context, demand);
    }
    if (now < demand.ends_at) {
      const auto required_mw = compute_required_mw(context, demand.episode, now);
      demand.required_mw = required_mw.value_or(0);
      demand.carried_surplus_mw = compute_carried_surplus_mw(history, demand.episode);
      if (!required_mw || !uses_real_version(demand.episode)) {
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
  std::erase_if(demands, [&](const ShedDemand& demand) {
    return demand.ends_at < since && !demand.has_deferred_load();
  });
  for (ShedDemand& demand : demands) {
    add_commands(context, demand);
  }
  return demands;
}

}  // namespace ras
