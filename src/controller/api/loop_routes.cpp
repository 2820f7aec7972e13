#include "controller/api/historical_names.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "controller/tracking/loop_action_summary.hpp"
#include "grid/element_names.hpp"

namespace ras::api {
namespace {

Json convert_overloads(const GridModel& grid, std::span<const MeasuredOverload> overloads) {
  Json items = Json::array();
  for (const auto& [branch, loading_percent] : overloads) {
    items.push_back({{"branch", branch},
                     {"name", get_element_name(grid, {ElementKind::branch, branch})},
                     {"loading_percent", std::round(10.0 * loading_percent) / 10}});
  }
  return items;
}

Json convert_unit_targets(const History& history, const TripOrder& order) {
  Json targets = Json::array();
  if (!order.unit_order) {
    return targets;
  }
  const auto trips = collect_unit_trips(history.find_episode(order.unit_order->event.id));
  for (const auto& [unit, planned_mw] : order.unit_order->units) {
    const auto trip = trips.find(unit);
    targets.push_back({{"unit", unit},
                       {"unit_name", get_actuator_names(history, unit, order.issued_at).actuator},
                       {"planned_mw", round_mw(planned_mw)},
                       {"status", trip == trips.end()
                                      ? "unconfirmed"
                                      : trip_outcome_names.at(
                                            static_cast<std::size_t>(trip->second.trip.outcome))}});
  }
  return targets;
}

Json convert_loop_action(const GridModel& grid, const History& history, const LoopAction& action) {
  const TripOrder& order = action.order;
  const std::map<FeederId, TripRecord> trips = collect_action_trips(history, action);
  Json targets = Json::array();
  double tripped_mw = 0;
  for (const FeederId feeder : order.feeders) {
    const auto trip = trips.find(feeder);
    const bool is_tripped = trip != trips.end() && trip->second.outcome == TripOutcome::tripped;
    tripped_mw += is_tripped ? trip->second.load_mw : 0;
    targets.push_back(
        {{"feeder", feeder},
         {"feeder_name", get_feeder_names(history, feeder, order.issued_at).feeder},
         {"status", trip != trips.end()
                        ? trip_outcome_names.at(static_cast<std::size_t>(trip->second.outcome))
                        : "unconfirmed"}});
  }
  return {
      {"action_id", action.id},
      {"cause", to_string(order.cause)},
      {"issued_at_us", to_microseconds(order.issued_at)},
      {"version", order.version},
      {"replaced_event_id", order.replaced_event ? Json(to_string(*order.replaced_event)) : Json()},
      {"failed_feeders", action.failed_feeders},
      {"overloads", convert_overloads(grid, action.overloads)},
      {"planned_mw", round_mw(action.planned_mw)},
      {"tripped_mw", round_mw(tripped_mw)},
      {"targets", std::move(targets)},
      {"failed_units", action.failed_units},
      {"unit_targets", convert_unit_targets(history, order)}};
}

}  // namespace

Reply list_loop_actions(Context& context, const Request& request) {
  const History& history = request.get_history();
  Paginator<LoopAction> paginator(request);
  for (const auto& action : history.loop_actions) {
    paginator.add_item({action->id}, *action);
  }
  return paginator.make_page(
      [&](const LoopAction& action) { return convert_loop_action(context.grid, history, action); });
}

Reply get_relief_proposal(Context& context, const Request& request) {
  const ReliefProposal none{.is_sufficient = true};
  const auto& proposed = request.view->relief_proposal;
  const ReliefProposal& proposal = proposed ? *proposed : none;
  Json names = Json::array();
  for (const FeederId feeder : proposal.feeders) {
    names.push_back(context.grid.feeders.at(feeder).name);
  }
  return Json{{"planned_at_us", proposed ? Json(to_microseconds(proposal.planned_at)) : Json()},
              {"overloads", convert_overloads(context.grid, proposal.overloads)},
              {"feeders", proposal.feeders},
              {"feeder_names", std::move(names)},
              {"load_mw", round_mw(proposal.load_mw)},
              {"is_sufficient", proposal.is_sufficient}};
}

}  // namespace ras::api
