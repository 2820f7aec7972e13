#include "field/substation/unit_bank.hpp"

#include <cmath>

#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// For the bay to publish the position after the unit's response time.
constexpr Duration position_delay = 50ms;
/// Reached only while a breaker's position stays unknown through that many commands.
constexpr std::size_t max_pending_trip_count = 8;

}  // namespace

UnitBank::UnitBank(std::span<const UnitConfig> units) : breakers_(units.size()) {
  std::ranges::transform(units, std::back_inserter(units_), &UnitConfig::unit);
  std::ranges::sort(units_);
  for (const UnitConfig& config : units) {
    Breaker& breaker = breakers_[get_index(config.unit)];
    breaker.opening_timeout =
        std::max<Duration>(config.response_time, timing::breaker_time) + position_delay;
    breaker.pending_trips.reserve(1);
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
    // Any later opening has another cause.
    std::erase_if(breaker.pending_trips, [&](const PendingTrip& pending) {
      return pending.trip.record.outcome == TripOutcome::breaker_failed && !pending.has_opened &&
             received_at >= pending.expires_at + breaker.opening_timeout;
    });
  }
  if (std::exchange(breaker.position, position) == position) {
    return false;
  }
  for (PendingTrip& pending : breaker.pending_trips) {
    pending.has_opened |= position == EarlierPosition::open;
    pending.check_at = now;
  }
  return true;
}

TimePoint UnitBank::get_last_command_time(UnitId unit) const {
  const auto& last_trip = get_last_trip(unit);
  return last_trip ? last_trip->record.commanded_at : TimePoint{};
}

void UnitBank::trip(const BreakerCommand& command, const std::optional<EventRecord>& event,
                    TimePoint now, std::vector<BreakerCommand>& commands, bool is_provisional) {
  Breaker& breaker = breakers_.at(get_index(command.actuator.get_unit()));
  if (breaker.position == EarlierPosition::open) {
    return;
  }
  commands.emplace_back(command).action = BreakerAction::trip;
  breaker.last_trip = {{command.actuator, command.event, command.version, command.cause,
                        TripOutcome::tripped, now, breaker.output_mw, breaker.position},
                       event};
  // The oldest commands are the most likely to have opened the breaker.
  if (breaker.pending_trips.size() == max_pending_trip_count) {
    breaker.pending_trips.pop_back();
  }
  breaker.pending_trips.push_back({*breaker.last_trip, command.expires_at,
                                   now + breaker.opening_timeout, false,
                                   is_provisional ? now + timing::trip_deadline : TimePoint{}});
}

void UnitBank::confirm_version(UnitId unit, Version version, TimePoint now) {
  for (PendingTrip& pending : breakers_.at(get_index(unit)).pending_trips) {
    if (std::exchange(pending.provisional_until, {}) != TimePoint{}) {
      pending.trip.record.version = version;
      pending.check_at = now;
    }
  }
}

std::optional<TripOutcome> UnitBank::check_outcome(const Breaker& breaker, PendingTrip& pending,
                                                   TimePoint now) {
  if (now < pending.check_at) {
    return std::nullopt;
  }
  if (now < pending.provisional_until) {
    pending.check_at = pending.provisional_until;
    return std::nullopt;
  }
  pending.provisional_until = {};
  pending.check_at = no_deadline;
  if (pending.has_opened) {
    return TripOutcome::tripped;
  }
  if (const TimePoint timeout_at = pending.trip.record.commanded_at + breaker.opening_timeout;
      now < timeout_at) {
    pending.check_at = timeout_at;
    return std::nullopt;
  }
  // Without a valid position there is no outcome: a false failure would trip a second unit.
  return breaker.position == EarlierPosition::closed ? std::optional(TripOutcome::breaker_failed)
                                                     : std::nullopt;
}

std::vector<CommandedTrip> UnitBank::take_outcomes(TimePoint now) {
  std::vector<CommandedTrip> outcomes;
  for (Breaker& breaker : breakers_) {
    for (auto pending = breaker.pending_trips.begin(); pending != breaker.pending_trips.end();) {
      const std::optional<TripOutcome> outcome = check_outcome(breaker, *pending, now);
      if (outcome) {
        pending->trip.record.outcome = *outcome;
        outcomes.push_back(pending->trip);
      }
      pending = outcome == TripOutcome::tripped ? breaker.pending_trips.erase(pending)
                                                : std::next(pending);
    }
  }
  return outcomes;
}

TimePoint UnitBank::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Breaker& breaker : breakers_) {
    for (const PendingTrip& pending : breaker.pending_trips) {
      deadline = std::min(deadline, pending.check_at);
    }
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
    for (PendingTrip& pending : breaker.pending_trips) {
      shift_trip_times(pending.trip.record, pending.trip.event, step);
      pending.expires_at += step;
      pending.provisional_until += pending.provisional_until == TimePoint{} ? 0us : step;
      pending.check_at += pending.check_at == no_deadline ? 0us : step;
    }
  }
}

}  // namespace ras
