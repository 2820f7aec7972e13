#include "field/substation/breaker_bank.hpp"

#include <algorithm>
#include <cmath>

#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A breaker that still reports closed this long after a trip command has failed.
Duration get_opening_timeout() {
  return timing::breaker_time + 50ms;
}
/// A load that rises by more than this factor is a meter's spike, unless it persists.
constexpr float max_load_jump_factor = 3;
constexpr float dip_share = 0.9F;

}  // namespace

BreakerBank::BreakerBank(std::span<const FeederConfig> feeders) : breakers_(feeders.size()) {
  for (const FeederConfig& feeder : feeders) {
    feeders_.push_back(feeder.feeder);
  }
  std::ranges::sort(feeders_);
  for (std::size_t index = 0; index < breakers_.size(); ++index) {
    breakers_[index].pending_trips = PendingTrips(get_opening_timeout());
    breakers_[index].opening = OpeningTracker(feeders_[index]);
  }
}

bool BreakerBank::has_feeder(FeederId feeder) const {
  return std::ranges::binary_search(feeders_, feeder);
}

std::size_t BreakerBank::get_index(FeederId feeder) const {
  return std::ranges::lower_bound(feeders_, feeder) - feeders_.begin();
}

EarlierPosition BreakerBank::Breaker::get_position() const {
  if (!is_position_valid) {
    return EarlierPosition::unknown;
  }
  return is_closed ? EarlierPosition::closed : EarlierPosition::open;
}

bool BreakerBank::set_pickup(FeederId feeder, std::optional<TimePoint> due_at) {
  if (get_position(feeder) != EarlierPosition::closed) {
    due_at.reset();
  }
  std::optional<TimePoint>& known = breakers_.at(get_index(feeder)).pickup_due_at;
  if (known && due_at
          ? std::chrono::abs(*known - *due_at) <= SubstationParameters::pickup_time_tolerance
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
  return is_trip_commanded(feeder) && !breaker.last_trip->is_blocked() &&
         breaker.is_position_valid && breaker.is_closed &&
         !breaker.opening.may_be_closed_by_bounce() &&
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
      (is_commanded && breaker.measured_closed_at <
                           breaker.commanded_at + SubstationParameters::failure_retry_delay)) {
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
    for (const PendingTrip& pending : breaker.pending_trips.get_trips()) {
      if (!pending.trip.event && pending.was_closed &&
          (breaker.was_closed_at_trip || pending.trip.is_restored) &&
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
        breaker.pending_trips.get_trips().push_back(
            {.trip = {.record = *state.pending_trip, .is_restored = true}});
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
  if (breaker.opening.is_reclose(sample, received_at)) {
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
    for (PendingTrip& pending : breaker.pending_trips.get_trips()) {
      pending.was_closed |= sample.is_closed || may_have_been_closed;
    }
    discard_failed_trips(breaker, received_at);
  }
  if (!has_changed) {
    return false;
  }
  breaker.pending_trips.observe_position_change(
      breaker.get_position(), [&](const CommandedTrip& trip) {
        const bool is_held = trip.event && trip.event->hold > Duration{};
        return now + (is_held ? SubstationParameters::held_confirmation_delay
                              : SubstationParameters::confirmation_delay);
      });
  return true;
}

void BreakerBank::observe_missed_state(PointId point) {
  if (point.kind == PointKind::feeder && has_feeder(point.index)) {
    has_opening_changed_ |= get_opening(point.index).observe_missed_state();
  }
}

void BreakerBank::update_load(Breaker& breaker, float load_mw, TimePoint now) {
  if (std::chrono::abs(now - breaker.sampled_at) >= SubstationParameters::max_dip_time) {
    breaker.earlier_loads_mw = {breaker.load_mw, breaker.earlier_loads_mw[0]};
    breaker.sampled_at = now;
  }
  if (breaker.load_mw != 0 && now - breaker.reclosed_at > SubstationParameters::max_pickup_delay &&
      std::abs(load_mw) > max_load_jump_factor * std::abs(breaker.load_mw)) {
    breaker.jumped_at = std::min(now, breaker.jumped_at.value_or(now));
    if (now - *breaker.jumped_at < SubstationParameters::jump_confirmation_time) {
      return;
    }
  }
  breaker.load_mw = load_mw;
  breaker.is_load_measured = true;
  breaker.jumped_at.reset();
  // After a lasting fall, a dip is measured from the new level.
  if (breaker.fell_at && now - *breaker.fell_at >= SubstationParameters::max_dip_time) {
    breaker.earlier_loads_mw.fill(load_mw);
  }
  // Either sample can be from this dip, or from an earlier one before a failed reclose.
  const float earlier_mw = std::ranges::max(breaker.earlier_loads_mw);
  const bool has_fallen = load_mw > 0 && load_mw < dip_share * earlier_mw;
  breaker.fell_at = has_fallen ? std::optional(breaker.fell_at.value_or(now)) : std::nullopt;
  breaker.pre_fault_mw = has_fallen ? earlier_mw : load_mw;
}

void BreakerBank::discard_failed_trips(Breaker& breaker, TimePoint now) {
  std::erase_if(breaker.pending_trips.get_trips(), [&](const PendingTrip& pending) {
    if (pending.trip.is_restored) {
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
           breaker.pending_trips.has_failed_finally(pending, breaker.measured_closed_at);
  });
}

void BreakerBank::trip(const BreakerCommand& command, const std::optional<EventRecord>& event,
                       TimePoint now, OutputGate& outputs, bool is_provisional) {
  Breaker& breaker = breakers_.at(get_index(command.actuator.get_feeder()));
  const TimePoint closes_by = breaker.commanded_at + SubstationParameters::closing_timeout;
  const bool may_be_closing = !breaker.last_trip && now < closes_by;
  if (breaker.is_position_valid && !breaker.is_closed && !may_be_closing) {
    return;
  }
  const bool is_sent = outputs.send_command(command);
  breaker.was_closed_at_trip = is_sent && breaker.is_position_valid && breaker.is_closed;
  const bool was_closed =
      !is_sent || breaker.opening.record_trip_command(
                      breaker.is_position_valid, breaker.pre_fault_mw, command.expires_at, now);
  has_eventless_trip_ |= !event;
  if (event && is_sent) {
    breaker.last_event_trip = {event->id.contingency, now};
  }
  breaker.commanded_at = now;
  const bool follows_fault =
      command.cause == TripCause::table || command.cause == TripCause::local_default;
  breaker.last_trip = {{command.actuator, command.event, command.version, command.cause,
                        is_sent ? TripOutcome::tripped : TripOutcome::blocked, now,
                        follows_fault ? breaker.pre_fault_mw : breaker.load_mw,
                        get_position(command.actuator.get_feeder())},
                       event};
  if (breaker.was_closed_at_trip) {
    std::erase_if(breaker.pending_trips.get_trips(), [](const PendingTrip& pending) {
      return pending.trip.record.evidence == TripEvidence::pickup;
    });
  }
  breaker.pending_trips.add_command({.trip = *breaker.last_trip,
                                     .expires_at = command.expires_at,
                                     .was_closed = was_closed,
                                     .closes_by = may_be_closing ? closes_by : TimePoint{}},
                                    is_provisional);
}

void BreakerBank::confirm_version(FeederId feeder, Version version, TimePoint now) {
  breakers_.at(get_index(feeder))
      .pending_trips.confirm_version(version, now + SubstationParameters::held_confirmation_delay);
}

void BreakerBank::close(FeederId feeder, TimePoint now, OutputGate& outputs) {
  Breaker& breaker = breakers_.at(get_index(feeder));
  if (!outputs.send_command({.actuator = feeder,
                             .action = BreakerAction::close,
                             .expires_at = now + timing::event_life})) {
    return;
  }
  breaker.commanded_at = now;
  breaker.last_trip.reset();
  breaker.opening.record_close_command(now);
}

void BreakerBank::discard_blocked_trips(TimePoint before) {
  for (Breaker& breaker : breakers_) {
    if (breaker.last_trip && breaker.last_trip->is_blocked() && breaker.commanded_at < before) {
      breaker.last_trip.reset();
      breaker.commanded_at = {};
    }
  }
}

std::vector<CommandedTrip> BreakerBank::take_outcomes(TimePoint now) {
  std::vector<CommandedTrip> outcomes;
  for (Breaker& breaker : breakers_) {
    breaker.pending_trips.take_outcomes(breaker.get_position(), now, outcomes);
  }
  return outcomes;
}

TimePoint BreakerBank::get_deadline() const {
  TimePoint deadline = no_deadline;
  for (const Breaker& breaker : breakers_) {
    deadline = std::min(deadline, breaker.pending_trips.get_deadline());
  }
  return deadline;
}

void BreakerBank::shift_pending_trips(Duration step) {
  for (Breaker& breaker : breakers_) {
    breaker.measured_closed_at += step;
    breaker.opening.shift_times(step);
    breaker.pending_trips.shift_times(step);
  }
}

void BreakerBank::restart_timers(TimePoint now) {
  for (Breaker& breaker : breakers_) {
    breaker.commanded_at = std::min(breaker.commanded_at, now);
    breaker.reclosed_at = std::min(breaker.reclosed_at, now);
  }
}

}  // namespace ras
