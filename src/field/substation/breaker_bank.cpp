#include "field/substation/breaker_bank.hpp"

#include <algorithm>
#include <cmath>

#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A breaker that still reports closed this long after a trip command has failed.
Duration get_opening_timeout() {
  return timing::breaker_time + 50ms;
}
/// For this long after a close command, an open position may be out of date.
constexpr Duration closing_timeout = 1s;
/// Confirmations wait this long, so that they do not compete with other substations' trips.
constexpr Duration confirmation_delay = 6ms;
/// Held trips are all commanded at one instant, and their confirmations have no time to spare.
constexpr Duration held_confirmation_delay = 1ms;
/// Reached only while a breaker's position stays unknown through that many commands.
constexpr std::size_t max_pending_trip_count = 8;
/// A load that rises by more than this factor is a meter's spike, unless it persists.
constexpr float max_load_jump_factor = 3;
constexpr Duration jump_confirmation_time = 400ms;
/// The short circuit that causes an event depresses the voltage, and so the load, until it is
/// cleared. A fall to under that share counts only once it has lasted for this time.
constexpr Duration max_dip_time = 750ms;
constexpr float dip_share = 0.9F;
/// A meter can lag the closing of its breaker by this long.
constexpr Duration max_pickup_delay = 2s;
/// A breaker that has failed to open may have been repaired after this time.
constexpr Duration failure_retry_delay = 10s;
/// A smaller change of a pickup's due time is not journalled.
constexpr Duration pickup_time_tolerance = 20ms;

}  // namespace

BreakerBank::BreakerBank(std::span<const FeederConfig> feeders) : breakers_(feeders.size()) {
  for (const FeederConfig& feeder : feeders) {
    feeders_.push_back(feeder.feeder);
  }
  std::ranges::sort(feeders_);
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    breakers_[index].pending_trips.reserve(1);
    breakers_[index].opening = OpeningTracker(feeders_[index]);
  }
}

bool BreakerBank::has_feeder(FeederId feeder) const {
  return std::ranges::binary_search(feeders_, feeder);
}

std::size_t BreakerBank::get_index(FeederId feeder) const {
  return std::ranges::lower_bound(feeders_, feeder) - feeders_.begin();
}

EarlierPosition BreakerBank::get_position(FeederId feeder) const {
  const Breaker& breaker = get_breaker(feeder);
  if (!breaker.is_position_valid) {
    return EarlierPosition::unknown;
  }
  return breaker.is_closed ? EarlierPosition::closed : EarlierPosition::open;
}

bool BreakerBank::set_pickup(FeederId feeder, std::optional<TimePoint> due_at) {
  if (get_position(feeder) != EarlierPosition::closed) {
    due_at.reset();
  }
  std::optional<TimePoint>& known = breakers_.at(get_index(feeder)).pickup_due_at;
  if (known && due_at ? std::chrono::abs(*known - *due_at) <= pickup_time_tolerance
                      : known == due_at) {
    return false;
  }
  known = due_at;
  return true;
}

bool BreakerBank::is_trip_commanded(FeederId feeder) const {
  const Breaker& breaker = get_breaker(feeder);
  return breaker.last_trip && breaker.reclosed_at <= breaker.commanded_at;
}

bool BreakerBank::has_failed_to_open(FeederId feeder) const {
  const Breaker& breaker = get_breaker(feeder);
  return is_trip_commanded(feeder) && breaker.is_position_valid && breaker.is_closed &&
         breaker.measured_closed_at >= breaker.commanded_at + get_opening_timeout();
}

std::optional<float> BreakerBank::get_sheddable_mw(FeederId feeder) const {
  const Breaker& breaker = get_breaker(feeder);
  const bool is_commanded = is_trip_commanded(feeder);
  if (!breaker.is_position_valid) {
    return is_commanded ? std::optional(0.0F) : std::nullopt;
  }
  // One that a command has left closed is still opening, or has failed.
  if (!breaker.is_closed ||
      (is_commanded && breaker.measured_closed_at < breaker.commanded_at + failure_retry_delay)) {
    return 0;
  }
  return breaker.is_load_measured ? std::optional(breaker.pre_fault_mw) : std::nullopt;
}

bool BreakerBank::is_open_by_trip(FeederId feeder, TimePoint now) const {
  const Breaker& breaker = get_breaker(feeder);
  return breaker.last_trip && breaker.was_closed_at_trip && breaker.opening.has_proof(now) &&
         breaker.reclosed_at <= breaker.commanded_at;
}

bool BreakerBank::is_restorable(FeederId feeder, TimePoint opened_at, OpeningId confirmed_id,
                                TimePoint now) const {
  const OpeningTracker& tracker = get_breaker(feeder).opening;
  return tracker.is_confirmed_by(confirmed_id, now) ||
         (tracker.has_proof(now) &&
          tracker.get_state().opening.opened_at <= opened_at + opening_time_tolerance);
}

std::vector<OpeningTracker::State> BreakerBank::list_openings() const {
  std::vector<OpeningTracker::State> states(breakers_.size());
  std::ranges::transform(breakers_, states.begin(), [](const Breaker& breaker) {
    OpeningTracker::State state = breaker.opening.get_state();
    if (breaker.pickup_due_at) {
      state.pending_trip = {.actuator = state.opening.feeder,
                            .cause = TripCause::underfrequency,
                            .commanded_at = *breaker.pickup_due_at,
                            .load_mw = breaker.load_mw,
                            .earlier_position = EarlierPosition::closed,
                            .evidence = TripEvidence::pickup};
    }
    for (const PendingTrip& pending : breaker.pending_trips) {
      if (!pending.trip.event && pending.was_closed &&
          (breaker.was_closed_at_trip || pending.is_restored) &&
          pending.trip.record.outcome == TripOutcome::tripped) {
        state.pending_trip = pending.trip.record;
      }
    }
    return state;
  });
  return states;
}

void BreakerBank::restore_openings(std::span<const OpeningTracker::State> states) {
  for (const OpeningTracker::State& state : states) {
    if (has_feeder(state.opening.feeder)) {
      Breaker& breaker = breakers_[get_index(state.opening.feeder)];
      breaker.opening = OpeningTracker(state);
      if (state.pending_trip) {
        breaker.pending_trips.push_back(
            {.trip = {*state.pending_trip}, .check_at = no_deadline, .is_restored = true});
      }
    }
  }
}

bool BreakerBank::observe(const PointSample& sample, TimePoint received_at, TimePoint now) {
  if (sample.point.kind != PointKind::feeder || !has_feeder(sample.point.index)) {
    return false;
  }
  Breaker& breaker = breakers_[get_index(sample.point.index)];
  const bool has_changed =
      breaker.is_position_valid != sample.is_valid || breaker.is_closed != sample.is_closed;
  if (sample.is_valid && sample.is_closed && breaker.opening.get_cause() != OpeningCause::none) {
    breaker.reclosed_at = now;
  }
  breaker.is_position_valid = sample.is_valid;
  breaker.is_closed = sample.is_closed;
  if (sample.is_valid && sample.is_closed && std::isfinite(sample.value)) {
    update_load(breaker, sample.value, now);
  }
  if (sample.is_valid && sample.is_closed) {
    breaker.measured_closed_at = received_at;
  }
  if (auto opening = breaker.opening.find_uncommanded_opening(sample, received_at)) {
    opening->load_mw = breaker.load_mw;
    uncommanded_openings_.push_back(*opening);
  }
  // A journal that has the breaker open can be older than a close.
  const bool may_have_been_closed =
      breaker.opening.is_first_position(sample) && !breaker.opening.has_unchanged_counter(sample);
  has_opening_changed_ |= breaker.opening.observe_sample(sample, received_at);
  if (sample.is_valid) {
    for (PendingTrip& pending : breaker.pending_trips) {
      pending.was_closed |= sample.is_closed || may_have_been_closed;
    }
    discard_failed_trips(breaker, received_at);
  }
  if (!has_changed) {
    return false;
  }
  for (PendingTrip& pending : breaker.pending_trips) {
    const bool is_held = pending.trip.event && pending.trip.event->hold > Duration{};
    pending.has_opened |= pending.was_closed && sample.is_valid && !sample.is_closed;
    pending.check_at =
        std::min(pending.check_at, now + (is_held ? held_confirmation_delay : confirmation_delay));
  }
  return true;
}

void BreakerBank::observe_missed_state(PointId point) {
  if (point.kind == PointKind::feeder && has_feeder(point.index)) {
    has_opening_changed_ |= get_opening(point.index).observe_missed_state();
  }
}

void BreakerBank::update_load(Breaker& breaker, float load_mw, TimePoint now) {
  if (std::chrono::abs(now - breaker.sampled_at) >= max_dip_time) {
    breaker.earlier_loads_mw = {breaker.load_mw, breaker.earlier_loads_mw[0]};
    breaker.sampled_at = now;
  }
  if (breaker.load_mw != 0 && now - breaker.reclosed_at > max_pickup_delay &&
      std::abs(load_mw) > max_load_jump_factor * std::abs(breaker.load_mw)) {
    breaker.jumped_at = std::min(now, breaker.jumped_at.value_or(now));
    if (now - *breaker.jumped_at < jump_confirmation_time) {
      return;
    }
  }
  breaker.load_mw = load_mw;
  breaker.is_load_measured = true;
  breaker.jumped_at.reset();
  // After a lasting fall, a dip is measured from the new level.
  if (breaker.fell_at && now - *breaker.fell_at >= max_dip_time) {
    breaker.earlier_loads_mw.fill(load_mw);
  }
  // Either sample can be from this dip, or from an earlier one before a failed reclose.
  const float earlier_mw = std::ranges::max(breaker.earlier_loads_mw);
  const bool has_fallen = load_mw > 0 && load_mw < dip_share * earlier_mw;
  breaker.fell_at = has_fallen ? std::optional(breaker.fell_at.value_or(now)) : std::nullopt;
  breaker.pre_fault_mw = has_fallen ? earlier_mw : load_mw;
}

void BreakerBank::discard_failed_trips(Breaker& breaker, TimePoint now) {
  std::erase_if(breaker.pending_trips, [&](const PendingTrip& pending) {
    if (pending.is_restored) {
      return breaker.is_closed && !pending.has_opened &&
             now > pending.trip.record.commanded_at + get_opening_timeout();
    }
    if (!pending.was_closed) {
      return now >= pending.closes_by;
    }
    // The breaker's last command stays pending for longer, since a slow mechanism can still open.
    const TripRecord& record = pending.trip.record;
    const bool is_last_command =
        breaker.last_trip && breaker.last_trip->record.commanded_at == record.commanded_at;
    return (!is_last_command || breaker.opening.has_trip_failed()) &&
           record.outcome == TripOutcome::breaker_failed && !pending.has_opened &&
           breaker.measured_closed_at >= pending.expires_at + get_opening_timeout();
  });
}

void BreakerBank::trip(const BreakerCommand& command, const std::optional<EventRecord>& event,
                       TimePoint now, std::vector<BreakerCommand>& commands, bool is_provisional) {
  Breaker& breaker = breakers_.at(get_index(command.actuator.get_feeder()));
  const TimePoint closes_by = breaker.commanded_at + closing_timeout;
  const bool may_be_closing = !breaker.last_trip && now < closes_by;
  if (breaker.is_position_valid && !breaker.is_closed && !may_be_closing) {
    return;
  }
  commands.push_back(command);
  breaker.was_closed_at_trip = breaker.is_position_valid && breaker.is_closed;
  const bool was_closed = breaker.opening.record_trip_command(
      breaker.is_position_valid, breaker.pre_fault_mw, command.expires_at, now);
  has_eventless_trip_ |= !event;
  if (event) {
    breaker.last_event_trip = {event->id.contingency, now};
  }
  breaker.commanded_at = now;
  const bool follows_fault =
      command.cause == TripCause::table || command.cause == TripCause::local_default;
  breaker.last_trip = {
      {command.actuator, command.event, command.version, command.cause, TripOutcome::tripped, now,
       follows_fault ? breaker.pre_fault_mw : breaker.load_mw,
       get_position(command.actuator.get_feeder())},
      event};
  if (breaker.was_closed_at_trip) {
    std::erase_if(breaker.pending_trips, [](const PendingTrip& pending) {
      return pending.trip.record.evidence == TripEvidence::pickup;
    });
  }
  // The oldest commands are the most likely to have opened the breaker.
  if (breaker.pending_trips.size() == max_pending_trip_count) {
    breaker.pending_trips.pop_back();
  }
  breaker.pending_trips.push_back(
      {.trip = *breaker.last_trip,
       .expires_at = command.expires_at,
       .check_at = now + get_opening_timeout(),
       .was_closed = was_closed,
       .closes_by = may_be_closing ? closes_by : TimePoint{},
       .provisional_until = is_provisional ? now + timing::trip_deadline : TimePoint{}});
}

void BreakerBank::confirm_version(FeederId feeder, Version version, TimePoint now) {
  for (PendingTrip& pending : breakers_.at(get_index(feeder)).pending_trips) {
    if (std::exchange(pending.provisional_until, {}) != TimePoint{}) {
      pending.trip.record.version = version;
      pending.check_at = std::min(pending.check_at, now + held_confirmation_delay);
    }
  }
}

void BreakerBank::close(FeederId feeder, TimePoint now, std::vector<BreakerCommand>& commands) {
  Breaker& breaker = breakers_.at(get_index(feeder));
  commands.push_back(
      {.actuator = feeder, .action = BreakerAction::close, .expires_at = now + timing::event_life});
  breaker.commanded_at = now;
  breaker.last_trip.reset();
  breaker.opening.record_close_command(now);
}

std::optional<TripOutcome> BreakerBank::check_outcome(const Breaker& breaker, PendingTrip& pending,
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
  if (!pending.was_closed) {
    return std::nullopt;
  }
  if (pending.has_opened || (breaker.is_position_valid && !breaker.is_closed)) {
    return TripOutcome::tripped;
  }
  if (const TimePoint timeout_at = pending.trip.record.commanded_at + get_opening_timeout();
      now < timeout_at) {
    pending.check_at = timeout_at;
    return std::nullopt;
  }
  // Without a valid position there is no outcome: a false failure would cause a make-up.
  return breaker.is_position_valid ? std::optional(TripOutcome::breaker_failed) : std::nullopt;
}

std::vector<CommandedTrip> BreakerBank::take_outcomes(TimePoint now) {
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

TimePoint BreakerBank::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Breaker& breaker : breakers_) {
    for (const PendingTrip& pending : breaker.pending_trips) {
      deadline = std::min(deadline, pending.check_at);
    }
  }
  return deadline;
}

void BreakerBank::shift_pending_trips(Duration step) {
  for (Breaker& breaker : breakers_) {
    breaker.measured_closed_at += step;
    breaker.opening.shift_times(step);
    for (PendingTrip& pending : breaker.pending_trips) {
      // The previous process has dated a restored trip, on its own time.
      if (!pending.is_restored) {
        shift_trip_times(pending.trip.record, pending.trip.event, step);
      }
      pending.expires_at += step;
      pending.closes_by += pending.closes_by == TimePoint{} ? 0us : step;
      pending.provisional_until += pending.provisional_until == TimePoint{} ? 0us : step;
      pending.check_at += pending.check_at == no_deadline ? 0us : step;
    }
  }
}

void BreakerBank::restart_timers(TimePoint now) {
  for (Breaker& breaker : breakers_) {
    breaker.commanded_at = std::min(breaker.commanded_at, now);
    breaker.reclosed_at = std::min(breaker.reclosed_at, now);
  }
}

}  // namespace ras
