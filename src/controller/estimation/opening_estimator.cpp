// OpeningEstimator: its records, and the attribution of openings to commands.

#include "controller/estimation/opening_estimator.hpp"

#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

FeederCommand make_confirmed_command(const TripRecord& trip) {
  return {trip.commanded_at, trip.commanded_at + timing::event_life, trip};
}

}  // namespace

void OpeningEstimator::record_trip(const TripRecord& trip, bool is_committed, TimePoint now) {
  // The time can have been set back, or a journal can deliver a trip that a fast clock has dated.
  const auto get_rank = [&](const KnownTrip& known) {
    return std::tuple(known.trip.commanded_at <= now + max_dating_error, known.trip.commanded_at,
                      known.trip.outcome == TripOutcome::tripped, known.is_committed);
  };
  const KnownTrip added{trip, is_committed};
  if ((trip.event && trip.event->is_test) || trip.outcome == TripOutcome::blocked ||
      (!is_committed && !std::get<0>(get_rank(added)))) {
    return;
  }
  KnownTrip& known = trips_.try_emplace(trip.actuator, added).first->second;
  if (get_rank(added) >= get_rank(known)) {
    known = added;
  }
}

void OpeningEstimator::load_stored_trips(TimePoint now) {
  for (const TripRecord& trip : *state_.get_history().other_trips) {
    record_trip(trip, true, now);
  }
  for (const EventPointer& event : state_.get_history().events) {
    for (const auto* const trips : {&event->trips, &event->unit_trips}) {
      for (const StoredTrip& stored : *trips) {
        record_trip(stored.trip, true, now);
      }
    }
  }
}

const OpeningEstimator::KnownTrip* OpeningEstimator::find_trip(ActuatorId actuator,
                                                               TimePoint since) const {
  const auto known = trips_.find(actuator);
  return known != trips_.end() && known->second.trip.commanded_at >= since ? &known->second
                                                                           : nullptr;
}

const FeederCommand* OpeningEstimator::find_live_command(const CommandedShed& shed, FeederId feeder,
                                                         TimePoint since) const {
  const auto command = shed.commands.find(feeder);
  const bool is_live = command != shed.commands.end() &&
                       command->second.expires_at > std::max(since, get_point(feeder).reclosed_at);
  return is_live ? &command->second : nullptr;
}

CommandedShed OpeningEstimator::collect_standing_commands(
    std::span<const TripRecord> reported_trips) const {
  CommandedShed standing;
  const auto& ledger = state_.get_ledger().get_entries();
  for (const auto& [feeder, entry] : ledger) {
    if (!entry.is_shed()) {
      continue;
    }
    FeederCommand command{entry.opened_at, entry.opened_at + timing::event_life};
    if (!entry.expected_trip) {
      const KnownTrip* const known = find_trip(feeder, entry.opened_at - timing::table_life);
      command.confirmation = known != nullptr ? known->trip : TripRecord{feeder};
      command.confirmation->outcome = TripOutcome::tripped;
    }
    standing.commands.emplace_hint(standing.commands.end(), feeder, command);
  }
  const auto add_uncommitted_trip = [&](const TripRecord& trip) {
    const auto entry = ledger.find(trip.actuator.get_feeder());
    if (trip.outcome != TripOutcome::tripped ||
        telemetry_.get_model().feeders[trip.actuator.get_feeder()].is_retired ||
        (entry != ledger.end() && trip.commanded_at <= entry->second.closed_at)) {
      return;
    }
    FeederCommand& command =
        standing.commands.try_emplace(trip.actuator.get_feeder(), make_confirmed_command(trip))
            .first->second;
    if (trip.commanded_at >
        (command.confirmation ? command.expires_at : command.issued_at - timing::event_life)) {
      command = make_confirmed_command(trip);
    }
  };
  for (const auto& [actuator, known] : trips_) {
    if (!known.is_committed && actuator.is_feeder()) {
      add_uncommitted_trip(known.trip);
    }
  }
  std::ranges::for_each(reported_trips, add_uncommitted_trip);
  return standing;
}

std::vector<Opening> OpeningEstimator::list_openings(
    TimePoint now, std::span<const TripRecord> reported_trips) const {
  const CommandedShed standing = collect_standing_commands(reported_trips);
  std::vector<Opening> openings;
  for (const auto& [feeder, command] : standing.commands) {
    const TripRecord* const expected =
        command.confirmation ? nullptr
                             : &*state_.get_ledger().get_entries().at(feeder).expected_trip;
    // The ledger has no load for a target of a manual shed.
    const bool has_load = expected != nullptr && expected->load_mw != 0;
    Opening& opening = openings.emplace_back(
        estimate_command(feeder, command, false,
                         has_load ? std::optional<double>(expected->load_mw) : std::nullopt, now));
    if (expected != nullptr) {
      opening.cause = expected->cause;
      opening.event = expected->event;
      continue;
    }
    // The ledger can have an opening from a heartbeat, with no record of its trip.
    if (command.confirmation->commanded_at == TimePoint{}) {
      opening.cause.reset();
    }
    // The first sample after a restart or a silence can arrive at any time after the trip.
    if (opening.opened_at > command.expires_at + timing::breaker_time &&
        get_point(feeder).reclosed_at < command.issued_at) {
      opening.opened_at = command.issued_at;
    }
  }
  refute_false_contacts(openings);
  return openings;
}

std::vector<Opening> OpeningEstimator::estimate_shed(const CommandedShed& shed,
                                                     std::span<const CommandedShed* const> others,
                                                     const TableDetails& details,
                                                     TimePoint now) const {
  std::vector<Opening> openings;
  for (const auto& [feeder, command] : shed.commands) {
    const auto has_tripped_it = [&](const CommandedShed* other) {
      const FeederCommand* const found = find_live_command(*other, feeder, shed.started_at);
      return found != nullptr && found->has_outcome(TripOutcome::tripped);
    };
    const bool is_preempted =
        !command.has_outcome(TripOutcome::tripped) && std::ranges::any_of(others, has_tripped_it);
    openings.push_back(
        estimate_command(feeder, command, is_preempted, get_total_mw(details, {&feeder, 1}), now));
  }
  refute_false_contacts(openings);
  return openings;
}

std::optional<Opening> OpeningEstimator::find_opening_since(FeederId feeder, TimePoint since,
                                                            TimePoint now,
                                                            std::optional<double> table_mw) const {
  const PointRecord& point = get_point(feeder);
  const bool is_opening_seen = has_point_opened_since(point, since);
  const KnownTrip* const known =
      is_opening_seen || !point.is_closed ? find_trip(feeder, since) : nullptr;
  const bool is_caused_by_trip =
      known != nullptr && known->trip.outcome == TripOutcome::tripped &&
      (point.is_closed ||
       !breakers_.was_closed_since(feeder, known->trip.commanded_at + timing::event_life));
  const TripRecord* const trip = is_caused_by_trip ? &known->trip : nullptr;
  // Telemetry shows no opening of a feeder that closed and tripped while it was not heard.
  if (!is_opening_seen && (trip == nullptr || trip->commanded_at > now)) {
    return std::nullopt;
  }
  return Opening{.feeder = feeder,
                 .state = point.is_closed ? OpeningState::reclosed : OpeningState::open,
                 .cause = trip != nullptr ? std::optional(trip->cause) : std::nullopt,
                 .event = trip != nullptr ? trip->event : std::nullopt,
                 .opened_at = is_opening_seen ? point.opened_at : trip->commanded_at,
                 .removed = estimate_load(feeder, is_opening_seen, trip, table_mw, now)};
}

std::vector<Opening> OpeningEstimator::list_uncommanded_openings(
    std::span<const CommandedShed* const> sheds, const TableDetails& details, TimePoint since,
    TimePoint now) const {
  const GridModel& model = telemetry_.get_model();
  std::vector<std::optional<TimePoint>> stages_reached_at;
  stages_reached_at.reserve(model.frequency.underfrequency_stages_hz.size());
  for (const double stage_hz : model.frequency.underfrequency_stages_hz) {
    stages_reached_at.push_back(telemetry_.get_frequency_meter().find_time_below(
        model.frequency, stage_hz, since, now + timing::round_trip));
  }
  std::vector<Opening> openings;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const PointRecord& point = get_point(feeder);
    const auto has_commanded_it = [&](const CommandedShed* shed) {
      const FeederCommand* const command = find_live_command(*shed, feeder, since);
      // A target that has been closed again still counts for its own shed.
      return point.is_closed
                 ? shed->commands.contains(feeder)
                 : command != nullptr && (has_point_opened_since(point, command->issued_at) ||
                                          command->has_outcome(TripOutcome::tripped));
    };
    const auto opening =
        find_opening_since(feeder, since, now, get_total_mw(details, {&feeder, 1}));
    const auto stage = model.feeders[feeder].underfrequency_stage;
    if (opening && std::ranges::none_of(sheds, has_commanded_it)) {
      openings.push_back(*opening);
    } else if (point.is_closed && stage && stages_reached_at[*stage]) {
      const TimePoint picked_up_at =
          std::max(*stages_reached_at[*stage],
                   nodes_.get_resumption_time(point.substation) + parameters_.relay_start_time);
      if (!breakers_.is_shown_closed(feeder, picked_up_at + parameters_.underfrequency_timeout)) {
        openings.push_back({.feeder = feeder,
                            .state = OpeningState::unknown,
                            .cause = TripCause::underfrequency,
                            .opened_at = now,
                            .removed = {std::min(0.0F, point.value), std::max(0.0F, point.value)}});
      }
    }
  }
  return openings;
}

RecordBreakerHealth OpeningEstimator::find_health_changes(TimePoint now) const {
  const auto has_worked_since = [&](ActuatorId actuator, TimePoint failed_at) {
    const KnownTrip* const known = find_trip(actuator, failed_at);
    return (known != nullptr && known->trip.outcome == TripOutcome::tripped) ||
           breakers_.has_interrupted_load_since(actuator, failed_at);
  };
  RecordBreakerHealth changes;
  const auto add_failure = [&](ActuatorId actuator, TimePoint failed_at) {
    if (state_.get_orders().breaker_health.is_new_failure(actuator, failed_at) &&
        !has_worked_since(actuator, failed_at)) {
      changes.failed_at[actuator] = failed_at;
    }
  };
  for (const auto& [actuator, known] : trips_) {
    // A breaker that is reported to have failed can still open until its command ends.
    if (known.trip.outcome == TripOutcome::breaker_failed &&
        now > known.trip.commanded_at + timing::event_life + parameters_.opening_timeout) {
      add_failure(actuator, known.trip.commanded_at);
    }
  }
  for (const Opening& opening : list_openings(now)) {
    if (opening.state == OpeningState::false_contact) {
      add_failure(opening.feeder,
                  breakers_.get_opening_time(opening.feeder) + parameters_.max_meter_lag);
    }
  }
  for (const auto& [actuator, failed_at] : state_.list_breaker_failures()) {
    if (has_worked_since(actuator, failed_at)) {
      changes.cleared_at[actuator] = failed_at;
    }
  }
  for (const auto& [unit, trip] : state_.get_orders().tripped_units) {
    if (has_unit_returned(trip)) {
      changes.returned_units[unit] = trip.commanded_at;
    }
  }
  return changes;
}

std::optional<TripRecord> OpeningEstimator::find_trip_record(ActuatorId actuator,
                                                             TimePoint since) const {
  const KnownTrip* const known = find_trip(actuator, since);
  return known != nullptr ? std::optional(known->trip) : std::nullopt;
}

bool OpeningEstimator::has_trip_since(TripCause cause, TimePoint since) const {
  return std::ranges::any_of(trips_, [&](const auto& item) {
    return item.second.trip.cause == cause && item.second.trip.commanded_at >= since;
  });
}

bool OpeningEstimator::has_unstored_trip() const {
  return std::ranges::any_of(state_.get_ledger().get_entries(), [&](const auto& item) {
    const auto& [feeder, entry] = item;
    const PointRecord& point = get_point(feeder);
    const KnownTrip* const known = find_trip(feeder, entry.opened_at - timing::table_life);
    return entry.is_proven() && !point.is_closed && point.value_before_opening.value_or(0) == 0 &&
           (known == nullptr || !known->is_committed);
  });
}

}  // namespace ras
