#include "field/substation/pending_trips.hpp"

#include <utility>

#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Reached only while a breaker's position stays unknown through that many commands.
constexpr std::size_t max_pending_trip_count = 8;

}  // namespace

PendingTrips::PendingTrips(Duration opening_timeout) : opening_timeout_(opening_timeout) {
  trips_.reserve(1);
}

void PendingTrips::add_command(PendingTrip pending, bool is_provisional) {
  const TimePoint commanded_at = pending.trip.record.commanded_at;
  pending.check_at =
      commanded_at +
      (pending.trip.is_blocked() ? SubstationParameters::blocked_report_delay : opening_timeout_);
  pending.provisional_until = is_provisional ? commanded_at + timing::trip_deadline : TimePoint{};
  // The oldest commands are the most likely to have opened the breaker.
  if (trips_.size() == max_pending_trip_count) {
    trips_.pop_back();
  }
  trips_.push_back(std::move(pending));
}

void PendingTrips::confirm_version(Version version, TimePoint check_at) {
  for (PendingTrip& pending : trips_) {
    if (std::exchange(pending.provisional_until, {}) != TimePoint{}) {
      pending.trip.record.version = version;
      pending.check_at = std::min(pending.check_at, check_at);
    }
  }
}

bool PendingTrips::has_failed_finally(const PendingTrip& pending,
                                      TimePoint measured_closed_at) const {
  return pending.trip.record.outcome == TripOutcome::breaker_failed && !pending.has_opened &&
         measured_closed_at >= pending.expires_at + opening_timeout_;
}

std::optional<TripOutcome> PendingTrips::check_outcome(PendingTrip& pending,
                                                       EarlierPosition position,
                                                       TimePoint now) const {
  if (now < pending.check_at) {
    return std::nullopt;
  }
  if (now < pending.provisional_until) {
    pending.check_at = pending.provisional_until;
    return std::nullopt;
  }
  pending.provisional_until = {};
  const bool is_check_late =
      now - std::exchange(pending.check_at, no_deadline) > SubstationParameters::max_timer_delay;
  if (pending.trip.is_blocked()) {
    return TripOutcome::blocked;
  }
  if (!pending.was_closed) {
    return std::nullopt;
  }
  if (pending.has_opened || position == EarlierPosition::open) {
    return TripOutcome::tripped;
  }
  const TimePoint commanded_at = pending.trip.record.commanded_at;
  // The stall can have delayed a live command, or its repeats, so the timeout starts again.
  if (pending.timeout_extension == Duration{} && is_check_late && now < pending.expires_at) {
    pending.timeout_extension = now - commanded_at;
  }
  if (const TimePoint timeout_at = commanded_at + opening_timeout_ + pending.timeout_extension;
      now < timeout_at) {
    pending.check_at = timeout_at;
    return std::nullopt;
  }
  // Without a valid position there is no outcome: a false failure would cause a replacement.
  return position == EarlierPosition::closed ? std::optional(TripOutcome::breaker_failed)
                                             : std::nullopt;
}

void PendingTrips::take_outcomes(EarlierPosition position, TimePoint now,
                                 std::vector<CommandedTrip>& outcomes) {
  for (auto pending = trips_.begin(); pending != trips_.end();) {
    const std::optional<TripOutcome> outcome = check_outcome(*pending, position, now);
    if (outcome) {
      pending->trip.record.outcome = *outcome;
      outcomes.push_back(pending->trip);
    }
    pending = outcome && outcome != TripOutcome::breaker_failed ? trips_.erase(pending)
                                                                : std::next(pending);
  }
}

TimePoint PendingTrips::get_deadline() const {
  return trips_.empty() ? no_deadline
                        : std::ranges::min_element(trips_, {}, &PendingTrip::check_at)->check_at;
}

void PendingTrips::shift_times(Duration step) {
  for (PendingTrip& pending : trips_) {
    if (!pending.trip.is_restored) {
      shift_trip_times(pending.trip.record, pending.trip.event, step);
    }
    pending.expires_at += step;
    pending.closes_by += pending.closes_by == TimePoint{} ? 0us : step;
    pending.provisional_until += pending.provisional_until == TimePoint{} ? 0us : step;
    pending.check_at += pending.check_at == no_deadline ? 0us : step;
  }
}

}  // namespace ras
