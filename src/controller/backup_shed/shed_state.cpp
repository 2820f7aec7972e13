#include "controller/backup_shed/shed_state.hpp"

#include <set>

#include "controller/backup_shed/backup_shed_parameters.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/prefix_entry.hpp"
#include "controller/tracking/unsettled_losses.hpp"
#include "scheme/protocol/episode_entry.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Allows for a change of the frequency between a table's snapshot and the relief.
constexpr double reserve_factor = 1.1;

void add_event_imbalances(const StateContext& context, const EventLog& log,
                          GridSnapshot& snapshot) {
  const auto& trend = snapshot.frequency_trend;
  const TimePoint since =
      trend ? trend->rate_measured_from - timing::shed_delay : snapshot.time - timing::table_life;
  // An event gives the time of a loss and its shed, so it replaces the telemetry's imbalance.
  std::erase_if(snapshot.recent_imbalances, [&](const Imbalance& loss) {
    return loss.surplus_mw <= 0 &&
           std::ranges::any_of(log.find_events_since(loss.time - timing::settling_time),
                               [&](const EventRecord& event) {
                                 return event.id.contingency == loss.contingency &&
                                        !event.commanded_by &&
                                        log.find_prefix(event).table.version != default_version;
                               });
  });
  for (const EventRecord& event : log.find_events_since(since)) {
    const PrefixEntry targets = compute_event_targets(
        log, log.find_prefix(event), context.get_history(), context.state.get_decoded_tables());
    const TablePointer table = context.get_history().find_table(targets.table);
    // A commanded unit is counted by its own opening.
    if (!table || targets.table.version == default_version || event.commanded_by) {
      continue;
    }
    const ContingencyId id = event.id.contingency;
    const auto decoded = context.state.get_decoded_tables().get_table(*table);
    const auto& rules = decoded->table.common.contingencies;
    double lost_mw = id < rules.size() ? decoded->details.contingencies[id].radial_supply_mw : 0;
    if (id < rules.size() && rules[id].power_kw > 0) {
      // A cap lowers power_kw below the supply.
      const double supply_kw =
          std::max<double>(rules[id].power_kw, 1000 * decoded->details.contingencies[id].flow_mw);
      lost_mw = estimate_lost_supply_kw(rules[id], event, supply_kw) / 1000;
    }
    if (event.lost_supply_kw) {
      lost_mw = *event.lost_supply_kw / 1000.0;
    }
    const double shed_mw = estimate_event_shed_mw(context.get_history(), event, targets.load_mw);
    snapshot.recent_imbalances.push_back({event.detected_at, shed_mw - lost_mw, id});
  }
}

/// The telemetry shows a line's opening, but not that it was a loss of supply. Nor does it tell a
/// supply's return from a swing.
void mark_supply_changes(const StateContext& context, const EventLog& log, GridSnapshot& snapshot) {
  for (const EventRecord& event :
       log.find_events_since(snapshot.time - BackupShedParameters::max_nadir_delay)) {
    const TablePointer table = context.get_history().find_table(log.find_prefix(event).table);
    snapshot.has_recent_loss |= !event.id.is_test && is_radial_supply(context, table, event);
    if (!event.id.is_test) {
      snapshot.recent_return = find_supply_return(event);
    }
  }
}

void add_order_imbalances(const EstimateContext& context, GridSnapshot& snapshot) {
  for (const TripOrder& order : context.state.get_orders().trips) {
    if (snapshot.time > order.expires_at + timing::table_life) {
      continue;
    }
    for (const FeederId feeder : order.feeders) {
      const BreakerPositions& breakers = context.estimator.breakers;
      snapshot.feeders[feeder].is_sheddable &=
          order.cause != TripCause::relief || snapshot.time >= order.expires_at;
      if (const auto opening = context.estimator.openings.find_opening_since(
              feeder, order.issued_at, snapshot.time)) {
        const Imbalance imbalance{opening->opened_at, opening->removed.upper_mw};
        snapshot.recent_imbalances.push_back(
            order.cause == TripCause::manual ? apply_meter_lag(snapshot, imbalance) : imbalance);
      } else if (!breakers.is_shown_closed(feeder, order.expires_at)) {
        snapshot.recent_imbalances.push_back({order.expires_at, breakers.get_load_mw(feeder)});
      }
    }
  }
}

/// The frequency loop and the stages shed with no event and no order.
void add_backstop_imbalances(const EstimateContext& context, GridSnapshot& snapshot) {
  if (!snapshot.frequency_trend) {
    return;
  }
  const TimePoint since = snapshot.frequency_trend->rate_measured_from - timing::shed_delay;
  for (FeederId feeder = 0; feeder < snapshot.feeders.size(); ++feeder) {
    if (snapshot.feeders[feeder].is_closed) {
      continue;
    }
    if (const auto opening =
            context.estimator.openings.find_opening_since(feeder, since, snapshot.time);
        opening && opening->cause && is_frequency_cause(*opening->cause)) {
      snapshot.recent_imbalances.push_back({opening->opened_at, opening->removed.upper_mw});
    }
  }
}

/// A unit that is commanded is no longer available, and is a loss unless it is shown to have
/// failed. A storm lasts until no event has come for a table's life, and shares one cap over its
/// tables.
void add_commanded_units(const EstimateContext& context, GridSnapshot& snapshot) {
  if (!context.get_model().max_generation_trip_mw) {
    return;
  }
  const History& history = context.get_history();
  std::set<EventId> episodes;
  TimePoint later_at = snapshot.time;
  for (const EventPointer& event : history.events | std::views::reverse) {
    if (event->get_comparable_time() < later_at - timing::table_life) {
      break;
    }
    if (!event->record.id.is_test && event->record.detected_at < snapshot.time) {
      later_at = event->record.detected_at;
      episodes.insert(event->episode);
    }
  }
  for (const EventId& episode : episodes) {
    for (const auto& [unit, opening] :
         context.estimator.openings.estimate_units(history.find_episode(episode), snapshot.time)) {
      PointState& state = snapshot.generators[get_generator_index(unit)];
      if (opening.state == OpeningState::failed) {
        state.has_failed_breaker |=
            opening.command.has_outcome(TripOutcome::breaker_failed) &&
            snapshot.time < opening.command.issued_at + get_replacement_timeout();
        continue;
      }
      // The plant has synchronized it again, so it uses none of the cap.
      if (opening.state == OpeningState::reclosed) {
        continue;
      }
      double& output_mw = snapshot.storm_units_mw[unit];
      output_mw = std::max(output_mw, opening.output_mw);
      if (state.is_closed) {
        state.is_sheddable = false;
        snapshot.has_recent_loss |=
            snapshot.time < opening.command.expires_at + BackupShedParameters::max_nadir_delay;
        // apply_loss counts a unit of an entry.
        if (!opening.is_in_entry) {
          snapshot.recent_imbalances.push_back({opening.command.expires_at, -opening.output_mw});
        }
      }
    }
  }
}

/// The frequency shows a short shed as room for more. A make-up is about to take that room.
void reserve_shortfalls(const EstimateContext& context, std::span<const ShedDemand> demands,
                        GridSnapshot& snapshot) {
  for (const ShedDemand& demand : demands) {
    if (demand.action || !demand.table ||
        snapshot.time >= std::min(demand.ends_at, demand.episode.back()->record.detected_at +
                                                      get_replacement_timeout())) {
      continue;
    }
    const auto table = context.state.get_decoded_tables().get_table(*demand.table);
    const ShedAccount account =
        compute_shed_account(context, demand, demands, table->details, snapshot.time);
    const double expected_mw = get_total_mw(
        table->details, unite_feeders(account.pending_feeders, account.unknown_feeders));
    snapshot.reserved_surplus_mw +=
        std::max(0.0, demand.required_mw - account.opened_mw - expected_mw);
  }
}

void add_feeder_state(const EstimateContext& context, const EventRegistry& registry,
                      GridSnapshot& snapshot) {
  add_event_imbalances(context, registry.get_log(), snapshot);
  mark_supply_changes(context, registry.get_log(), snapshot);
  add_order_imbalances(context, snapshot);
  add_backstop_imbalances(context, snapshot);

  const std::vector<ShedDemand> demands = list_shed_demands(context, snapshot.time);
  reserve_shortfalls(context, demands, snapshot);
  for (const ShedDemand& demand : demands) {
    if (snapshot.time >= demand.ends_at) {
      continue;
    }
    for (const auto& [feeder, command] : demand.commands) {
      snapshot.feeders[feeder].is_sheddable &=
          snapshot.time >= command.expires_at && !command.has_outcome(TripOutcome::breaker_failed);
    }
  }
  for (const EventPointer& event : list_deferring_events(context.get_history())) {
    snapshot.reserved_surplus_mw += reserve_factor * event->deferred_mw;
  }
}

}  // namespace

double estimate_event_shed_mw(const History& history, const EventRecord& event, double targets_mw) {
  const EventPointer stored = history.find_loss(event);
  if (!stored) {
    return history.was_monitor_only(event.detected_at) ? 0 : targets_mw;
  }
  const auto sum_load_mw = [&](TripOutcome outcome) {
    double load_mw = 0;
    for (const auto& [trip, is_inferred] : stored->trips) {
      load_mw += trip.outcome == outcome ? trip.load_mw : 0;
    }
    return load_mw;
  };
  return stored->is_monitor_only ? sum_load_mw(TripOutcome::tripped)
                                 : targets_mw - sum_load_mw(TripOutcome::blocked);
}

void add_shed_state(const EstimateContext& context, const EventRegistry& registry,
                    GridSnapshot& snapshot) {
  add_feeder_state(context, registry, snapshot);
  add_commanded_units(context, snapshot);
}

bool has_unresolved_shed(const EstimateContext& context, TimePoint now) {
  return std::ranges::any_of(list_shed_demands(context, now), [&](const ShedDemand& demand) {
    const auto is_unresolved = [&](ActuatorId actuator, const FeederCommand& command) {
      return now < command.issued_at + get_replacement_timeout() &&
             context.estimator.breakers.is_closed(actuator) &&
             !command.has_outcome(TripOutcome::tripped);
    };
    return now < demand.ends_at &&
           (std::ranges::any_of(
                demand.commands,
                [&](const auto& item) { return is_unresolved(item.first, item.second); }) ||
            std::ranges::any_of(
                context.estimator.openings.estimate_units(demand.episode, now),
                [&](const auto& item) { return is_unresolved(item.first, item.second.command); }));
  });
}

GridSnapshot take_shed_snapshot(const EstimateContext& context, const EventRegistry& registry,
                                TimePoint now) {
  GridSnapshot snapshot = context.estimator.take_snapshot(now);
  // A make-up is limited by surpluses only, and apply_loss adds none for a loss that is listed.
  snapshot.recent_imbalances.clear();
  add_commanded_units(context, snapshot);
  for (UnsettledLoss& loss : list_unsettled_losses(context, registry.get_log(), now)) {
    std::erase_if(loss.units, [&](UnitId unit) {
      return snapshot.generators[get_generator_index(unit)].has_failed_breaker;
    });
    apply_loss(context.get_model(), loss, snapshot);
  }
  context.estimator.apply_confirmed_trips(snapshot);
  add_feeder_state(context, registry, snapshot);
  snapshot.reserved_surplus_mw = 0;
  for (FeederId feeder = 0; feeder < snapshot.feeders.size(); ++feeder) {
    snapshot.feeders[feeder].is_sheddable &=
        snapshot.feeders[feeder].mw > 0 &&
        context.estimator.nodes.is_live(context.get_model().get_feeder_substation(feeder), now);
  }
  for (const TrippableUnit& unit : context.get_model().trippable_units) {
    snapshot.generators[get_generator_index(unit.generator)].is_sheddable &=
        context.estimator.nodes.is_live(
            get_actuator_substation(context.get_model(), unit.generator), now);
  }
  // The tables may predate the latest settings.
  const Settings& settings = context.get_history().settings.back()->settings;
  for (const FeederId feeder :
       unite_feeders(settings.protected_feeders, settings.inhibited_feeders)) {
    snapshot.feeders[feeder].is_sheddable = false;
  }
  return snapshot;
}

}  // namespace ras
