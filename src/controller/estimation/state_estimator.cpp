#include "controller/estimation/state_estimator.hpp"

namespace ras {

GridSnapshot StateEstimator::take_snapshot(TimePoint now) const {
  GridSnapshot snapshot = telemetry_.take_snapshot(now);
  for (const Opening& opening : openings.list_openings(now)) {
    PointState& state = snapshot.feeders[opening.feeder];
    if (opening.state == OpeningState::false_contact) {
      state = {.mw = float(opening.connected_mw), .is_trusted = false, .is_sheddable = false};
    } else if (state.is_closed) {
      state.is_sheddable &=
          opening.state == OpeningState::failed || opening.state == OpeningState::reclosed;
    } else if (opening.state == OpeningState::open && opening.removed.lower_mw > 0) {
      state.max_mw = float(opening.removed.upper_mw);
    }
  }
  apply_unit_states(snapshot);
  for (const auto& [actuator, failed_at] : state_.list_breaker_failures()) {
    (actuator.is_unit() ? snapshot.generators : snapshot.feeders)[actuator.index]
        .has_failed_breaker = true;
  }
  return snapshot;
}

void StateEstimator::apply_unit_states(GridSnapshot& snapshot) const {
  for (const TrippableUnit& unit : telemetry_.get_model().trippable_units) {
    const PointRecord& point = *telemetry_.find_point(get_point(unit.generator));
    // A substation reports a generator before its files have the command for it.
    snapshot.generators[get_generator_index(unit.generator)].is_sheddable &=
        !point.is_from_ems &&
        telemetry_.get_equipment_state(point.substation) == EquipmentState::current;
  }
  for (const auto& [unit, trip] : openings.list_tripped_units()) {
    if (trip.commanded_at <= snapshot.time) {
      apply_unit_trip(unit, trip.commanded_at, snapshot);
    }
  }
}

bool StateEstimator::has_current_position(FeederId feeder, TimePoint now) const {
  const PointRecord& point = *telemetry_.find_point({PointKind::feeder, feeder});
  return nodes.is_live(point.substation, now) &&
         point.received_at >= nodes.get_resumption_time(point.substation);
}

void StateEstimator::apply_confirmed_trips(GridSnapshot& snapshot) const {
  for (const Opening& opening : openings.list_openings(snapshot.time)) {
    if (PointState& state = snapshot.feeders[opening.feeder];
        state.is_closed && opening.state == OpeningState::open) {
      state = {.is_closed = false, .max_mw = state.mw, .is_sheddable = false};
    }
  }
}

double apply_unit_trip(UnitId unit, TimePoint tripped_at, GridSnapshot& snapshot) {
  constexpr Duration max_nadir_delay = 5s;
  PointState& state = snapshot.generators[get_generator_index(unit)];
  if (!state.is_closed) {
    return 0;
  }
  const double output_mw = std::exchange(state, {.is_closed = false}).mw;
  if (snapshot.time < tripped_at + max_nadir_delay) {
    snapshot.has_recent_loss = true;
    snapshot.recent_imbalances.push_back({tripped_at, -output_mw});
  }
  return output_mw;
}

}  // namespace ras
