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
  for (const auto& [feeder, failed_at] : state_.list_breaker_failures()) {
    snapshot.feeders[feeder].has_failed_breaker = true;
  }
  return snapshot;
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

}  // namespace ras
