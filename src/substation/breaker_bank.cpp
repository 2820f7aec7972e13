#include "substation/breaker_bank.hpp"

#include <algorithm>
#include <cmath>

#include "protocol/timing.hpp"

namespace ras {
namespace {

/// A breaker that still reports closed this long after a trip command has failed.
constexpr Duration opening_timeout = 100ms;
/// For this long after a close command, an open position may be out of date.
constexpr Duration closing_timeout = 1s;
/// Confirmations wait this long, so that they do not compete with other substations' trips.
constexpr Duration confirmation_delay = 6ms;
/// Held trips are all commanded at one instant, and their confirmations have no time to spare.
constexpr Duration held_confirmation_delay = 1ms;

}  // namespace

BreakerBank::BreakerBank(std::span<const FeederConfig> feeders) : breakers_(feeders.size()) {
  for (const FeederConfig& feeder : feeders) {
    feeders_.push_back(feeder.feeder);
  }
  std::ranges::sort(feeders_);
}

bool BreakerBank::has_feeder(FeederId feeder) const {
  return std::ranges::binary_search(feeders_, feeder);
}

std::size_t BreakerBank::get_index(FeederId feeder) const {
  return std::ranges::lower_bound(feeders_, feeder) - feeders_.begin();
}

bool BreakerBank::observe(const PointSample& sample, TimePoint now) {
  if (sample.point.kind != PointKind::feeder || !has_feeder(sample.point.index)) {
    return false;
  }
  Breaker& breaker = breakers_[get_index(sample.point.index)];
  const bool has_changed =
      breaker.is_position_valid != sample.is_valid || breaker.is_closed != sample.is_closed;
  breaker.is_position_valid = sample.is_valid;
  breaker.is_closed = sample.is_closed;
  if (sample.is_valid && sample.is_closed && std::isfinite(sample.value)) {
    breaker.load_mw = sample.value;
  }
  if (has_changed && breaker.is_opening) {
    const auto& event = breaker.last_trip->event;
    const bool is_held = event && event->hold > Duration{};
    breaker.check_at =
        std::min(breaker.check_at, now + (is_held ? held_confirmation_delay : confirmation_delay));
  }
  return has_changed;
}

void BreakerBank::trip(const BreakerCommand& command, const std::optional<EventRecord>& event,
                       TimePoint now, std::vector<BreakerCommand>& commands) {
  Breaker& breaker = breakers_.at(get_index(command.feeder));
  const bool may_be_closing = !breaker.last_trip && now < breaker.commanded_at + closing_timeout;
  if (breaker.is_position_valid && !breaker.is_closed && !may_be_closing) {
    return;
  }
  commands.push_back(command);
  breaker.commanded_at = now;
  breaker.last_trip = {{command.feeder, command.event, command.version, command.cause,
                        TripOutcome::tripped, now, breaker.load_mw},
                       event};
  breaker.is_opening = true;
  breaker.check_at = now + opening_timeout;
}

void BreakerBank::close(FeederId feeder, TimePoint now, std::vector<BreakerCommand>& commands) {
  Breaker& breaker = breakers_.at(get_index(feeder));
  commands.push_back(
      {.feeder = feeder, .action = BreakerAction::close, .expires_at = now + timing::event_life});
  breaker.commanded_at = now;
  breaker.last_trip.reset();
  breaker.is_opening = false;
  breaker.check_at = no_deadline;
}

std::vector<CommandedTrip> BreakerBank::take_outcomes(TimePoint now) {
  std::vector<CommandedTrip> outcomes;
  for (Breaker& breaker : breakers_) {
    if (now < breaker.check_at) {
      continue;
    }
    TripRecord& record = breaker.last_trip->record;
    const TimePoint timeout_at = record.commanded_at + opening_timeout;
    breaker.check_at = now < timeout_at && breaker.is_closed ? timeout_at : no_deadline;
    // Without a valid position there is no outcome: a false failure would cause a make-up.
    if (!breaker.is_position_valid || breaker.check_at != no_deadline) {
      continue;
    }
    record.outcome = breaker.is_closed ? TripOutcome::breaker_failed : TripOutcome::tripped;
    breaker.is_opening = breaker.is_closed;
    outcomes.push_back(*breaker.last_trip);
  }
  return outcomes;
}

TimePoint BreakerBank::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Breaker& breaker : breakers_) {
    deadline = std::min(deadline, breaker.check_at);
  }
  return deadline;
}

void BreakerBank::restart_timers(TimePoint now) {
  for (Breaker& breaker : breakers_) {
    breaker.commanded_at = std::min(breaker.commanded_at, now);
  }
}

}  // namespace ras
