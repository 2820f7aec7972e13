// The replacement loop: which feeders take the place of the failed ones.

#include "arming/estimation/island_views.hpp"
#include "arming/network/surplus_limit.hpp"
#include "arming/optimization/closest_fit.hpp"
#include "arming/optimization/makeup.hpp"
#include "controller/backup_shed/replacement_loop.hpp"
#include "controller/state/feeder_set.hpp"

namespace ras {
namespace {

/// The difference from an episode's committed MW that is left alone. It is at least half of the
/// top-up's feeder that completes the shortfall, since the top-up rounds that way, and smaller
/// feeders in its place would come on top of it.
double compute_tolerance_mw(const Shortfall& shortfall, std::span<const FeederId> candidates,
                            std::span<const double> feeder_mw) {
  const ShedDemand& demand = shortfall.demand;
  const auto feeder_count = static_cast<double>(demand.episode.back()->entry.feeders.size());
  const double tolerance_mw =
      demand.required_mw * std::max(max_shed_error, 0.5 / (feeder_count + 1));
  double missing_mw = shortfall.missing_mw;
  for (const FeederId feeder : candidates) {
    if (missing_mw <= 0 || !std::ranges::binary_search(shortfall.top_up_feeders, feeder)) {
      break;
    }
    if (feeder_mw[feeder] >= missing_mw && feeder_mw[feeder] <= 2 * missing_mw) {
      return std::max(tolerance_mw, feeder_mw[feeder] / 2);
    }
    missing_mw -= feeder_mw[feeder];
  }
  return tolerance_mw;
}

std::vector<FeederId> remove_commanded_feeders(std::vector<FeederId> feeders,
                                               const ShedDemand& demand,
                                               const OperatingPoint& point) {
  std::erase_if(feeders, [&](FeederId feeder) {
    return point.feeder_mw[feeder] == 0 || demand.commands.contains(feeder);
  });
  return feeders;
}

MakeupSelection select_replacement(const GridModel& model, const PlanInputs& inputs,
                                   const OperatingPoint& point, const Shortfall& shortfall) {
  const ShedDemand& demand = shortfall.demand;
  const Settings& settings = inputs.settings->settings;
  std::vector<FeederId> candidates = remove_commanded_feeders(
      list_order_candidates(model, inputs, *shortfall.details), demand, point);
  std::ranges::stable_partition(candidates, [&](FeederId feeder) {
    return std::ranges::binary_search(shortfall.top_up_feeders, feeder);
  });
  const double tolerance_mw = compute_tolerance_mw(shortfall, candidates, point.feeder_mw);
  // An area's balance is too coarse for a part of the tolerance.
  const double min_missing_mw = tolerance_mw / (shortfall.failed_feeders.empty() ? 1 : 10);
  const double missing_mw = shortfall.missing_mw - shortfall.expired_mw;
  // Only the main island's feeders are candidates, and they make up for no shed on another.
  const IslandViews islands(model, make_operating_point(model, *shortfall.details));
  const bool has_island_event = std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
    return islands.has_contingency(event->record.id.contingency);
  });
  if (!shortfall.is_replaceable || has_island_event || missing_mw <= min_missing_mw) {
    return {.is_sufficient = shortfall.missing_mw <= tolerance_mw};
  }
  double caps_mw = 0;
  for (const EventPointer& event : demand.episode) {
    caps_mw += get_contingency_cap_mw(settings, event->record.id.contingency);
  }
  const MakeupTarget target{
      .planned_flows_mw = compute_base_flows_mw(model, *shortfall.details),
      .missing_mw = missing_mw,
      .tolerance_mw = tolerance_mw,
      .max_mw = missing_mw + std::min(tolerance_mw, caps_mw - demand.required_mw),
      .has_lost_supply = shortfall.has_lost_supply,
      .min_relief = settings.min_relief_percent / 100};
  MakeupSelection selection =
      select_makeup(model, point, std::move(candidates), target,
                    remove_commanded_feeders(list_last_resorts(model, inputs), demand, point));
  selection.is_sufficient &= shortfall.expired_mw <= tolerance_mw;
  return selection;
}

}  // namespace

LoopPlan plan_replacement(const GridModel& model, const PlanInputs& inputs,
                          const Shortfalls& shortfalls) {
  OperatingPoint point = make_operating_point(model, inputs.state);
  for (const auto& [feeder, load_mw] : shortfalls.connected_mw) {
    point.feeder_mw[feeder] = load_mw;
  }
  for (const Shortfall& shortfall : shortfalls.items) {
    apply_unit_openings(shortfall.units, point);
  }
  // The replaced MW were in their table's budget, so only the measured frequency limits them.
  const double max_mw = compute_measured_surplus_mw(model, inputs.state);
  LoopPlan plan;
  for (const Shortfall& shortfall : shortfalls.items) {
    const ShedDemand& demand = shortfall.demand;
    LoopAction& action = plan.action;
    action = {.failed_feeders = unite_feeders(shortfall.failed_feeders, shortfall.suspect_feeders)};
    if (demand.action) {
      action.order = {.cause = TripCause::manual, .request_id = demand.action->request_id};
      const auto candidates =
          remove_commanded_feeders(list_order_candidates(model, inputs, *shortfall.details,
                                                         demand.action->field_command->zone),
                                   demand, point);
      const std::vector<std::size_t> ranks =
          rank_candidates(model, inputs.settings->settings, inputs.state, candidates);
      assign_feeders(select_nearest_fit(point.feeder_mw, candidates, ranks, shortfall.missing_mw,
                                        max_shed_error * demand.required_mw),
                     point.feeder_mw, max_mw, action);
    } else {
      const StoredEvent& latest = *demand.episode.back();
      action.order = {.version = latest.entry.table.version, .replaced_event = latest.record.id};
      UnitReplacement units =
          select_unit_replacement(model, inputs, point, *shortfall.details, shortfall.units);
      for (const UnitId unit : std::views::keys(units.order.units)) {
        point.topology.generators[get_generator_index(unit)] = false;
      }
      if (!units.order.units.empty()) {
        units.order.event = latest.record;
        action.order.unit_order = std::move(units.order);
      }
      action.failed_units = shortfall.units.failed_units;
      const MakeupSelection selection = select_replacement(model, inputs, point, shortfall);
      const double deferred_mw = assign_feeders(selection.feeders, point.feeder_mw, max_mw, action);
      CommitMakeup verdict = make_verdict(latest);
      verdict.excluded_feeders = shortfall.failed_feeders;
      verdict.excluded_units = action.failed_units;
      verdict.is_sufficient = selection.is_sufficient && deferred_mw == 0;
      verdict.is_unit_relief_sufficient = units.is_sufficient;
      if (verdict.is_sufficient != latest.is_makeup_sufficient ||
          units.is_sufficient != latest.is_unit_relief_sufficient ||
          !std::ranges::includes(latest.excluded_units, verdict.excluded_units) ||
          !std::ranges::includes(latest.excluded_feeders, verdict.excluded_feeders)) {
        plan.verdicts.push_back(std::move(verdict));
      }
    }
    if (!action.order.is_empty()) {
      break;
    }
  }
  return plan;
}

}  // namespace ras
