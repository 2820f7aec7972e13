#include "controller/tracking/unsettled_losses.hpp"

#include "arming/estimation/operating_point.hpp"
#include "arming/estimation/reclose_estimator.hpp"
#include "controller/estimation/state_estimator.hpp"
#include "controller/state/prefix_entry.hpp"
#include "grid/radial_lines.hpp"
#include "scheme/protocol/balance_step.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

std::optional<Imbalance> find_supply_return(const EventRecord& event) {
  if (!is_surplus_step(event)) {
    return std::nullopt;
  }
  return Imbalance{event.detected_at, static_cast<double>(-get_step_kw(event).value_or(0)) / 1000,
                   event.id.contingency};
}

std::vector<UnsettledLoss> list_unsettled_losses(const StateContext& context, const EventLog& log,
                                                 TimePoint snapshot_time) {
  std::vector<UnsettledLoss> losses;
  for (const EventRecord& event : log.find_events_since(snapshot_time - timing::settling_time)) {
    if (event.detected_at >= snapshot_time) {
      break;
    }
    UnsettledLoss& loss = losses.emplace_back(UnsettledLoss{event.id.contingency});
    loss.supply_return = find_supply_return(event);
    if (loss.supply_return) {
      continue;
    }
    if (event.remaining_kw) {
      loss.remaining_mw = static_cast<float>(*event.remaining_kw) / 1000;
    }
    if (const EventPrefix prefix = log.find_prefix(event);
        prefix.table.version != default_version &&
        !context.get_history().was_monitor_only(event.detected_at)) {
      PrefixEntry targets = compute_event_targets(log, prefix, context.get_history(),
                                                  context.state.get_decoded_tables());
      loss.targets = std::move(targets.feeders);
      loss.units = list_unit_ids(targets.units);
    }
  }
  return losses;
}

std::map<ContingencyId, double> bound_repeated_losses_mw(const StateContext& context,
                                                         const EventLog& log,
                                                         TimePoint snapshot_time,
                                                         const GridSnapshot& snapshot) {
  const History& history = context.get_history();
  std::map<ContingencyId, double> bounds_mw;
  for (const EventRecord& event : log.find_events_since(snapshot_time - timing::table_life)) {
    const TablePointer stored = history.find_table(log.choose_table(event));
    if (event.detected_at >= snapshot_time || !event.power_kw || !stored ||
        find_radial_supply(stored->image.header.radial_supplies, event.id.contingency) == nullptr) {
      continue;
    }
    double standing_mw = 0;
    for (const FeederId feeder : compute_event_targets(log, log.find_prefix(event), history,
                                                       context.state.get_decoded_tables())
                                     .feeders) {
      const PointState& state = snapshot.feeders.at(feeder);
      standing_mw += state.is_closed ? 0 : state.max_mw;
    }
    if (standing_mw > 0) {
      bounds_mw.try_emplace(event.id.contingency, std::abs(*event.power_kw / 1000.0))
          .first->second -= standing_mw;
    }
  }
  return bounds_mw;
}

void apply_loss(const GridModel& model, const UnsettledLoss& loss, GridSnapshot& snapshot) {
  snapshot.recent_return = loss.supply_return;
  if (loss.supply_return) {
    return;
  }
  const auto open_point = [](PointState& state) {
    return std::exchange(state, {.is_closed = false}).mw;
  };
  const Contingency& contingency = model.contingencies[loss.contingency];
  double deficit_mw = 0;
  const RadialLines radial_lines(model, make_operating_point(model, snapshot).topology.branches);
  for (const ContingencyId line : radial_lines.get_lines()) {
    // Its meter can still show the supply that has been lost behind it.
    snapshot.branches[model.contingencies[line].element].is_trusted &=
        !radial_lines.is_behind(loss.contingency, line);
  }
  if (contingency.kind == ContingencyKind::line) {
    deficit_mw = double{open_point(snapshot.branches[contingency.element])} *
                 radial_lines.get_direction(loss.contingency);
    snapshot.has_recent_loss |= deficit_mw > 0;
  } else {
    PointState& unit = snapshot.generators[contingency.element];
    const float output_mw = unit.mw;
    if (loss.remaining_mw) {
      unit.mw = std::min(output_mw, *loss.remaining_mw);
    } else {
      open_point(unit);
    }
    deficit_mw = output_mw - unit.mw;
    snapshot.has_recent_loss = true;
  }
  for (const FeederId feeder : loss.targets) {
    PointState& state = snapshot.feeders[feeder];
    const float load_mw = std::max(state.mw, state.max_mw);
    deficit_mw -= open_point(state);
    state.max_mw = load_mw;
  }
  // An event that arrived after the snapshot was taken may have used up a standing surplus.
  if (std::ranges::none_of(snapshot.recent_imbalances, [&](const Imbalance& known) {
        return known.contingency == loss.contingency;
      })) {
    snapshot.recent_imbalances.push_back({snapshot.time, -deficit_mw, loss.contingency});
  }
  for (const UnitId unit : loss.units) {
    const double output_mw = apply_unit_trip(unit, snapshot.time, snapshot);
    deficit_mw += output_mw;
    snapshot.storm_units_mw.try_emplace(unit, output_mw);
  }
  dispatch_load(model, deficit_mw, snapshot);
}

}  // namespace ras
