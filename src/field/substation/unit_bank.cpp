#include "field/substation/unit_bank.hpp"

#include <cmath>

#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

UnitBank::UnitBank(std::span<const UnitConfig> units) : breakers_(units.size()) {
  std::ranges::transform(units, std::back_inserter(units_), &UnitConfig::unit);
  std::ranges::sort(units_);
  for (const UnitConfig& config : units) {
    Breaker& breaker = breakers_[get_index(config.unit)];
    breaker.opening = OpeningTracker(get_generator_index(config.unit));
    breaker.pending_trips =
        PendingTrips(std::max<Duration>(config.response_time, timing::breaker_time) +
                     SubstationParameters::position_delay);
  }
}

std::vector<OpeningTracker::State> UnitBank::list_openings() const {
  std::vector<OpeningTracker::State> states(breakers_.size());
  std::ranges::transform(breakers_, states.begin(),
                         [](const Breaker& breaker) { return breaker.opening.get_state(); });
  return states;
}

void UnitBank::restore_openings(std::span<const OpeningTracker::State> states) {
  for (const OpeningTracker::State& state : states) {
    if (const UnitId unit{state.opening.feeder}; has_unit(unit)) {
      breakers_[get_index(unit)].opening = OpeningTracker(state);
    }
  }
}

bool UnitBank::observe(const PointSample& sample, TimePoint received_at, TimePoint now) {
  const UnitId unit{sample.point.index};
  if (sample.point.kind != PointKind::generator || !has_unit(unit)) {
    return false;
  }
  Breaker& breaker = breakers_[get_index(unit)];
  const EarlierPosition position = !sample.is_valid   ? EarlierPosition::unknown
                                   : sample.is_closed ? EarlierPosition::closed
                                                      : EarlierPosition::open;
  if (position == EarlierPosition::closed) {
    breaker.output_mw = std::isfinite(sample.value) ? sample.value : breaker.output_mw;
    std::erase_if(breaker.pending_trips.get_trips(), [&](const PendingTrip& pending) {
      return breaker.pending_trips.has_failed_finally(pending, received_at);
    });
  }
  if (auto opening = breaker.opening.find_uncommanded_opening(sample, received_at)) {
    opening->actuator = unit;
    opening->load_mw = breaker.output_mw;
    uncommanded_openings_.push_back(*opening);
  }
  has_opening_changed_ |= breaker.opening.observe_sample(sample, received_at);
  if (std::exchange(breaker.position, position) == position) {
    return false;
  }
  breaker.pending_trips.observe_position_change(position,
                                                [&](const CommandedTrip&) { return now; });
  return true;
}

TimePoint UnitBank::get_last_command_time(UnitId unit) const {
  const auto& last_trip = get_last_trip(unit);
  return last_trip ? last_trip->record.commanded_at : TimePoint{};
}

void UnitBank::trip(const BreakerCommand& command, const std::optional<EventRecord>& event,
                    TimePoint now, OutputGate& outputs, bool is_provisional) {
  Breaker& breaker = breakers_.at(get_index(command.actuator.get_unit()));
  if (breaker.position == EarlierPosition::open) {
    return;
  }
  BreakerCommand trip_command = command;
  trip_command.action = BreakerAction::trip;
  const bool is_sent = outputs.send_command(trip_command);
  if (is_sent) {
    breaker.opening.record_trip_command(
        breaker.position != EarlierPosition::unknown, breaker.output_mw,
        command.expires_at + breaker.pending_trips.get_opening_timeout(), now);
  }
  breaker.last_trip = {{command.actuator, command.event, command.version, command.cause,
                        is_sent ? TripOutcome::tripped : TripOutcome::blocked, now,
                        breaker.output_mw, breaker.position},
                       event};
  breaker.pending_trips.add_command({*breaker.last_trip, command.expires_at}, is_provisional);
}

void UnitBank::confirm_version(UnitId unit, Version version, TimePoint now) {
  breakers_.at(get_index(unit)).pending_trips.confirm_version(version, now);
}

std::vector<CommandedTrip> UnitBank::take_outcomes(TimePoint now) {
  std::vector<CommandedTrip> outcomes;
  for (Breaker& breaker : breakers_) {
    breaker.pending_trips.take_outcomes(breaker.position, now, outcomes);
  }
  return outcomes;
}

TimePoint UnitBank::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Breaker& breaker : breakers_) {
    deadline = std::min(deadline, breaker.pending_trips.get_deadline());
  }
  return deadline;
}

void UnitBank::restart_timers(TimePoint now) {
  for (Breaker& breaker : breakers_) {
    if (breaker.last_trip) {
      TimePoint& commanded_at = breaker.last_trip->record.commanded_at;
      commanded_at = std::min(commanded_at, now);
    }
  }
}

void UnitBank::shift_pending_trips(Duration step) {
  for (Breaker& breaker : breakers_) {
    breaker.opening.shift_times(step);
    breaker.pending_trips.shift_times(step);
  }
}

}  // namespace ras
