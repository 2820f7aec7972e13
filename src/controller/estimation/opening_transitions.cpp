// OpeningEstimator: the state of one command. opening.hpp lists the transitions.

#include <cmath>

#include "controller/estimation/opening_estimator.hpp"

namespace ras {

OpeningState OpeningEstimator::estimate_state(ActuatorId actuator, const FeederCommand& command,
                                              bool is_preempted, TimePoint now) const {
  if (command.has_outcome(TripOutcome::tripped) ||
      (breakers_.has_opened_since(actuator, command.issued_at) && !is_preempted)) {
    return has_reclosed(actuator, command) ? OpeningState::reclosed : OpeningState::open;
  }
  if (is_result_pending(actuator, command, now)) {
    return OpeningState::commanded;
  }
  return is_shown_failed(actuator, command) ? OpeningState::failed : OpeningState::unknown;
}

Opening OpeningEstimator::estimate_command(FeederId feeder, const FeederCommand& command,
                                           bool is_preempted, std::optional<double> table_mw,
                                           TimePoint now) const {
  const PointRecord& point = get_point(feeder);
  const bool is_opening_seen = has_point_opened_since(point, command.issued_at);
  const TripRecord* const trip = command.confirmation ? &*command.confirmation : nullptr;
  const double expected_mw = table_mw.value_or(point.scale);
  Opening opening{.feeder = feeder,
                  .cause = trip != nullptr ? std::optional(trip->cause) : std::nullopt,
                  .event = trip != nullptr ? trip->event : std::nullopt,
                  .opened_at = is_opening_seen ? point.opened_at : command.issued_at,
                  .removed = {std::min(0.0, expected_mw), std::max(0.0, expected_mw)}};
  opening.state = estimate_state(feeder, command, is_preempted, now);
  if (opening.has_opened()) {
    opening.removed = estimate_load(feeder, is_opening_seen, trip, table_mw, now);
  }
  if (opening.state == OpeningState::failed) {
    opening.removed = {};
    opening.connected_mw = point.value;
  } else if (opening.state == OpeningState::reclosed) {
    // Whoever closed it has decided that its load is not needed.
    opening.removed.lower_mw = std::min(0.0, opening.removed.lower_mw);
  }
  return opening;
}

void OpeningEstimator::refute_false_contacts(std::span<Opening> openings) const {
  std::vector<FeederId> feeders;
  std::ranges::transform(openings, std::back_inserter(feeders), &Opening::feeder);
  for (const FeederId feeder : breakers_.find_false_contacts(std::move(feeders))) {
    Opening& opening = *std::ranges::lower_bound(openings, feeder, {}, &Opening::feeder);
    opening.state = OpeningState::false_contact;
    opening.removed = {};
    opening.connected_mw = get_point(feeder).open_value;
  }
}

bool OpeningEstimator::has_reclosed(ActuatorId actuator, const FeederCommand& command) const {
  const PointRecord& point = get_point(actuator);
  return (point.is_closed && point.opened_at >= command.issued_at) ||
         breakers_.was_closed_since(actuator, command.expires_at);
}

bool OpeningEstimator::is_result_pending(ActuatorId actuator, const FeederCommand& command,
                                         TimePoint now) const {
  // After a gap, a position is evidence only once the rest of the state has been reported too.
  const TimePoint resumed_at = nodes_.get_resumption_time(get_point(actuator).substation);
  const bool is_catching_up = resumed_at > command.issued_at + parameters_.min_restoration_time &&
                              now < resumed_at + timing::telemetry_period;
  // A breaker that is reported to have failed can still open until its command ends.
  const TimePoint opened_by = command.expires_at + timing::breaker_time;
  const bool may_open_late = command.has_outcome(TripOutcome::breaker_failed) &&
                             now < opened_by + timing::get_settings().max_delay &&
                             !breakers_.is_shown_closed(actuator, opened_by);
  return now < command.expires_at || is_catching_up || may_open_late;
}

bool OpeningEstimator::is_shown_failed(ActuatorId actuator, const FeederCommand& command) const {
  if (const PointRecord& point = get_point(actuator); !point.is_closed) {
    // A change of position is sent at once, so a substation that is heard has reported it.
    return telemetry_.get_last_updated(point.substation) >= command.expires_at;
  }
  // A confirmed failure may only mean that the station LAN is slow, so a measurement must agree.
  const TimePoint commanded_at = command.has_outcome(TripOutcome::breaker_failed)
                                     ? command.confirmation->commanded_at
                                     : command.expires_at;
  return breakers_.is_shown_closed(actuator, commanded_at + parameters_.opening_timeout);
}

PowerBounds OpeningEstimator::estimate_load(FeederId feeder, bool is_opening_seen,
                                            const TripRecord* trip, std::optional<double> table_mw,
                                            TimePoint now) const {
  const PointRecord& point = get_point(feeder);
  const double armed_mw = table_mw.value_or(0);
  const double max_change_mw = parameters_.max_load_change * std::abs(armed_mw);
  const double max_mw =
      armed_mw != 0 ? armed_mw + max_change_mw : parameters_.max_nominal_multiple * point.scale;
  // A substation that has not measured the feeder records 0.
  const bool is_recorded = trip != nullptr && trip->load_mw != 0 && trip->load_mw <= max_mw;
  if (is_opening_seen && point.value_before_opening) {
    // The last closed sample can be too low: it can follow the interruption of the current, or fall
    // within a short circuit. The trip's record precedes both, and is due within settling_time.
    const double measured_mw = *point.value_before_opening;
    if (is_recorded) {
      const double load_mw = std::max<double>(measured_mw, trip->load_mw);
      return {load_mw, load_mw};
    }
    const bool is_record_due = trip == nullptr && now < point.opened_at + timing::settling_time;
    return {measured_mw, is_record_due ? std::max(measured_mw, armed_mw) : measured_mw};
  }
  if (is_recorded) {
    const bool is_low = armed_mw != 0 && trip->load_mw < armed_mw - max_change_mw;
    return {trip->load_mw, is_low ? armed_mw : trip->load_mw};
  }
  return {armed_mw - max_change_mw, table_mw.value_or(point.scale)};
}

}  // namespace ras
