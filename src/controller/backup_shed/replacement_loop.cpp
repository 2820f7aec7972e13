// The replacement loop: which commands have failed, and how much load that leaves connected.

#include "controller/backup_shed/replacement_loop.hpp"

#include <ranges>

#include "arming/optimization/makeup.hpp"
#include "controller/backup_shed/shed_account.hpp"
#include "controller/backup_shed/shed_state.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/feeder_set.hpp"
#include "controller/state/prefix_entry.hpp"
#include "scheme/protocol/handover.hpp"

namespace ras {
namespace {

/// Whether the substations can have counted a loss for the episode's entry that the history lacks.
bool has_uncommitted_loss(const EventRegistry& registry, const ShedDemand& demand) {
  return std::ranges::any_of(registry.list_uncommitted_loss_times(), [&](TimePoint lost_at) {
    return lost_at >= demand.table->image.id.snapshot_time &&
           lost_at <= demand.episode.back()->record.detected_at;
  });
}

/// Whether a substation has opened a feeder on the episode's version that its stored entry lacks.
/// The substations then knew other events than the history, and had other targets.
bool is_entry_contradicted(const ShedDemand& demand) {
  return !demand.action && std::ranges::any_of(demand.commands, [&](const auto& item) {
    const auto& trip = item.second.confirmation;
    const StoredEvent& latest = *demand.episode.back();
    return trip && trip->cause == TripCause::table && trip->version == latest.entry.table.version &&
           !std::ranges::binary_search(latest.entry.feeders, item.first) &&
           !std::ranges::binary_search(latest.carried_feeders, item.first);
  });
}

/// The present load of the closed feeders, as a share of the table's; at most 1. A dip at the time
/// of the trips has ended by now, whereas a fall of the load has made the entry's feeders too
/// small.
double measure_load_share(const EstimateContext& context, const TableDetails& details,
                          TimePoint now) {
  double table_mw = 0;
  double present_mw = 0;
  for (FeederId feeder = 0; feeder < context.get_model().feeders.size(); ++feeder) {
    const double load_mw = get_total_mw(details, {&feeder, 1});
    if (load_mw > 0 && context.estimator.breakers.is_closed(feeder) &&
        context.estimator.nodes.is_live(context.get_model().get_feeder_substation(feeder), now)) {
      table_mw += load_mw;
      present_mw += context.estimator.breakers.get_load_mw(feeder);
    }
  }
  return present_mw < table_mw ? present_mw / table_mw : 1;
}

Shortfall measure_shortfall(const EstimateContext& context, Shortfall shortfall,
                            std::span<const ShedDemand> demands, InfeedMeter& infeed_meter,
                            std::map<FeederId, double>& connected_mw, TimePoint now) {
  const ShedDemand& demand = shortfall.demand;
  const ShedAccount account =
      compute_shed_account(context, demand, demands, *shortfall.details, now);
  auto shares = infeed_meter.measure_connected_shares(
      demand, unite_feeders(account.pending_feeders, account.unknown_feeders), now);
  shortfall.missing_mw = demand.required_mw - demand.carried_surplus_mw;
  // An operator asks for measured MW.
  const double load_share =
      demand.action ? 0 : measure_load_share(context, *shortfall.details, now);
  shortfall.is_replaceable =
      !demand.action && load_share < 1 - max_shed_error &&
      now <= demand.episode.back()->record.detected_at + get_replacement_timeout();
  const bool has_other_targets = is_entry_contradicted(demand);
  shortfall.units = measure_unit_shortfall(context, demand, now);
  for (const Opening& opening : account.openings) {
    const FeederId feeder = opening.feeder;
    const double table_mw = get_total_mw(*shortfall.details, {&feeder, 1});
    if (opening.has_opened()) {
      shortfall.missing_mw -= std::max(load_share * table_mw, opening.removed.upper_mw);
      continue;
    }
    const FeederCommand& command = demand.commands.at(feeder);
    const bool was_selected = !has_other_targets || command.confirmation;
    // An order that was blocked is not replaced: the next one would be blocked too, and the orders
    // would use up the feeders of the lowest priority.
    const bool is_blocked_order = command.has_outcome(TripOutcome::blocked) &&
                                  command.confirmation->cause != TripCause::table;
    const double share = is_blocked_order                         ? 0
                         : opening.has_failed() && was_selected   ? 1
                         : opening.state == OpeningState::unknown ? shares[feeder]
                                                                  : 0;
    const double measured_mw = context.estimator.breakers.get_load_mw(feeder);
    // An operator's targets were selected by their measured load.
    const double load_mw =
        table_mw == 0 || (demand.action && measured_mw > table_mw) ? measured_mw : table_mw;
    shortfall.missing_mw -= (1 - share) * load_mw;
    connected_mw[feeder] = opening.has_failed() ? opening.connected_mw : share * table_mw;
    if (share > 0) {
      (share == 1 ? shortfall.failed_feeders : shortfall.suspect_feeders).push_back(feeder);
      if (now <= command.issued_at + get_replacement_timeout()) {
        shortfall.is_replaceable = true;
      } else if (demand.last_order_at <= command.issued_at) {
        shortfall.expired_mw += share * load_mw;
      }
    }
  }
  // Until its targets have reported, only a failure shows that a manual shed is short.
  if (demand.action && !account.pending_feeders.empty() && shortfall.failed_feeders.empty()) {
    shortfall.missing_mw = 0;
  }
  return shortfall;
}

/// Credits each MW that has opened on no demand's command, or beyond an episode's entry, to one
/// episode. An operator asks for an amount on top of whatever else opens.
void credit_other_openings(const EstimateContext& context, std::span<const ShedDemand> demands,
                           Shortfalls& shortfalls, TimePoint now) {
  auto episodes = shortfalls.items | std::views::filter([](const Shortfall& shortfall) {
                    return !shortfall.demand.action;
                  });
  if (std::ranges::none_of(episodes, [](const Shortfall& item) { return item.missing_mw > 0; })) {
    return;
  }
  std::multimap<TimePoint, double> credits_mw;
  for (const Opening& opening : context.estimator.openings.list_uncommanded_openings(
           list_commanded_sheds(demands), *episodes.front().details,
           episodes.front().demand.started_at, now)) {
    // A target is counted as shed already, but for its connected load.
    const auto connected = shortfalls.connected_mw.find(opening.feeder);
    const bool is_target = !opening.has_opened() && connected != shortfalls.connected_mw.end();
    credits_mw.emplace(opening.opened_at, is_target ? connected->second : opening.removed.upper_mw);
  }
  for (const Shortfall& shortfall : episodes) {
    credits_mw.emplace(shortfall.demand.last_command_at, -shortfall.missing_mw);
  }
  for (Shortfall& shortfall : episodes) {
    for (auto& [time, credit_mw] : credits_mw) {
      const double share_mw = time < shortfall.demand.table->image.id.snapshot_time
                                  ? 0
                                  : std::max(0.0, std::min(credit_mw, shortfall.missing_mw));
      credit_mw -= share_mw;
      shortfall.missing_mw -= share_mw;
    }
  }
}

bool needs_plan(const EventRegistry& registry, const Shortfall& shortfall) {
  const ShedDemand& demand = shortfall.demand;
  if (demand.action) {
    return !demand.action->field_command->is_relief &&
           shortfall.missing_mw > max_shed_error * demand.required_mw;
  }
  return (shortfall.is_replaceable || !shortfall.failed_feeders.empty() ||
          !shortfall.suspect_feeders.empty() || !shortfall.units.failed_units.empty() ||
          !demand.episode.back()->is_makeup_sufficient ||
          !demand.episode.back()->is_unit_relief_sufficient) &&
         !has_uncommitted_loss(registry, demand);
}

/// The top-up for the replaced episode, if a later event has used a newer table.
std::vector<FeederId> list_later_top_up(const EstimateContext& context, const EventLog& log,
                                        const TripOrder& order) {
  const History& history = context.get_history();
  const EventPointer replaced = history.find_event(*order.replaced_event);
  if (!replaced) {
    return {};
  }
  const TimePoint detected_at = replaced->record.detected_at;
  for (const EventRecord& event : log.find_events_since(detected_at)) {
    if (const TableId table = log.choose_table(event); table.version > order.version) {
      return subtract_feeders(
          list_next_top_up(log, detected_at, table,
                           make_table_finder(history, context.state.get_decoded_tables())),
          order.feeders);
    }
  }
  return {};
}

}  // namespace

std::vector<FeederId> remove_unneeded_feeders(const EstimateContext& context,
                                              const EventRegistry& registry, const TripOrder& order,
                                              std::vector<FeederId> feeders) {
  const LoopAction* const action = find_loop_action(context.get_history(), order);
  if (action == nullptr || !order.replaced_event || feeders.empty()) {
    return feeders;
  }
  const BreakerPositions& breakers = context.estimator.breakers;
  const auto sum_opened_mw = [&](std::span<const FeederId> candidates) {
    double opened_mw = 0;
    for (const FeederId feeder : candidates) {
      // A controller that has restarted has only the record, and one with no leader only the meter.
      const auto trip = context.estimator.openings.find_trip_record(feeder, order.issued_at);
      if (trip && trip->outcome == TripOutcome::tripped) {
        opened_mw += breakers.screen_recorded_mw(feeder, trip->load_mw);
      } else if (!breakers.is_closed(feeder) &&
                 breakers.get_opening_time(feeder) >= order.issued_at) {
        opened_mw += breakers.get_last_load_mw(feeder);
      }
    }
    return opened_mw;
  };
  // In a silent area, the plan has replaced only a part of the suspect feeders' load.
  double resolved_mw = action->planned_mw;
  for (const FeederId feeder : action->failed_feeders) {
    resolved_mw -= breakers.get_load_mw(feeder);
  }
  double excess_mw = std::min(resolved_mw, sum_opened_mw(action->failed_feeders)) +
                     sum_opened_mw(list_later_top_up(context, registry.get_log(), order)) -
                     max_shed_error * action->planned_mw;
  // The next plan can add what this leaves out, whereas no trip can be undone.
  std::ranges::stable_sort(feeders, std::greater{},
                           [&](FeederId feeder) { return breakers.get_load_mw(feeder); });
  for (; excess_mw > 0 && !feeders.empty(); feeders.pop_back()) {
    excess_mw -= breakers.get_load_mw(feeders.back());
  }
  return feeders;
}

Shortfalls find_shortfalls(const EstimateContext& context, const EventRegistry& registry,
                           DetailsCache& details_cache, InfeedMeter& infeed_meter, TimePoint now) {
  const std::vector<ShedDemand> demands = list_shed_demands(context, now);
  Shortfalls shortfalls;
  for (const ShedDemand& demand : demands) {
    if (now < demand.ends_at && demand.table) {
      shortfalls.items.push_back(
          measure_shortfall(context, {demand, details_cache.get_details(*demand.table)}, demands,
                            infeed_meter, shortfalls.connected_mw, now));
    }
  }
  credit_other_openings(context, demands, shortfalls, now);
  std::erase_if(shortfalls.items, [&](const Shortfall& shortfall) {
    return now < shortfall.demand.started_at + timing::event_life ||
           !needs_plan(registry, shortfall);
  });
  const History& history = context.get_history();
  for (Shortfall& shortfall : shortfalls.items) {
    const ShedDemand& demand = shortfall.demand;
    if (demand.action) {
      continue;
    }
    shortfall.has_lost_supply = std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
      const ContingencyId id = event->record.id.contingency;
      return context.get_model().contingencies[id].kind != ContingencyKind::line ||
             is_radial_supply(context, demand.table, event->record);
    });
    shortfall.has_lost_supply |=
        shortfall.units.openings.size() > shortfall.units.failed_units.size();
    shortfall.top_up_feeders =
        list_next_top_up(registry.get_log(), demand.episode.back()->record.detected_at,
                         history.find_newest_table()->image.id,
                         make_table_finder(history, context.state.get_decoded_tables()));
  }
  return shortfalls;
}

}  // namespace ras
