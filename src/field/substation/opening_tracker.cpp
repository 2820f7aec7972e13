#include "field/substation/opening_tracker.hpp"

#include <algorithm>
#include <utility>

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// A slow mechanism, or a slow report of its position, can lag a command's expiry by this long.
constexpr Duration max_opening_lag = 1s;
/// An auxiliary contact is steady this long after its first change.
constexpr Duration max_bounce_time = 100ms;
constexpr Duration close_retry_interval = 2s;
constexpr std::uint32_t max_close_count = 4;

}  // namespace

OpeningTracker::OpeningTracker(const State& stored)
    : state_{stored.opening, stored.restoration_at},
      origin_(stored.is_final ? Origin::clean_stop : Origin::crash),
      is_open_since_start_(true) {
  if (stored.pending_trip) {
    measured_at_ = position_gap_start_ = stored.pending_trip->commanded_at;
    trip_expires_at_ = measured_at_ + timing::event_life;
    trip_deadline_ = trip_expires_at_ + max_opening_lag;
  }
}

void OpeningTracker::observe_position(bool is_closed, TimePoint received_at) {
  BreakerOpening& opening = state_.opening;
  // The breaker can have been opened locally while the substation was down.
  const bool is_first_since_restart = measured_at_ == TimePoint{};
  measured_at_ = received_at;
  invalid_at_ = {};
  invalid_duration_ = {};
  if (is_closed) {
    opening.cause = OpeningCause::none;
    is_open_since_start_ = false;
    measured_closed_at_ = position_gap_start_ = received_at;
    is_observed_ = true;
  } else if (opening.cause == OpeningCause::none) {
    opening.opened_at = received_at;
    opening.cause = OpeningCause::local;
    if (trip_deadline_ != TimePoint{} && !has_trip_failed()) {
      const bool is_timely =
          received_at - position_gap_start_ <= timing::scale_to_telemetry(max_position_gap);
      opening.cause =
          is_timely && !is_first_since_restart ? OpeningCause::trip : OpeningCause::unproven;
      is_observed_ = true;
      // Only a command that is still asserted can open the breaker a second time.
      trip_deadline_ =
          std::min(trip_deadline_, std::max(trip_expires_at_, received_at + max_bounce_time));
    } else if (is_first_since_restart && is_first_position_in_doubt_) {
      opening.cause = OpeningCause::unproven;
      is_observed_ = true;
    } else if (is_first_since_restart && origin_ == Origin::clean_stop) {
      // The journal rules out only the trips before it.
      opening.opened_at = opening.known_at;
    }
  }
  is_observed_ |= origin_ == Origin::clean_stop && opening.cause != OpeningCause::trip;
  if (is_observed_) {
    opening.known_at = received_at;
  }
}

void OpeningTracker::observe_unknown_position() {
  if (remaining_close_count_ < max_close_count) {
    remaining_close_count_ = 0;
  }
}

void OpeningTracker::observe_invalid_position(bool is_open, TimePoint received_at) {
  observe_unknown_position();
  // The expiry of a device that was never heard gives one sample with no real position.
  const bool is_first_sample = measured_at_ == TimePoint{} && invalid_at_ == TimePoint{};
  // A longer interval is a silence of the device, which its state numbers account for.
  invalid_duration_ += invalid_at_ == TimePoint{}
                           ? 0us
                           : std::min(received_at - invalid_at_, timing::telemetry_period);
  invalid_at_ = received_at;
  if ((!is_open && !is_first_sample) ||
      invalid_duration_ > timing::scale_to_telemetry(max_position_gap)) {
    is_first_position_in_doubt_ |= measured_at_ == TimePoint{};
    mark_trip_unproven(received_at);
  }
}

bool OpeningTracker::mark_trip_unproven(TimePoint time) {
  const bool is_left_to_ledger =
      (get_cause() != OpeningCause::none && !is_observed_) || may_have_unjournalled_trip();
  // Just after an opening, the contacts and the falling measurements give extra states.
  if ((get_cause() != OpeningCause::trip && !is_left_to_ledger) ||
      time < state_.opening.opened_at + max_opening_lag) {
    return false;
  }
  state_.opening.cause = OpeningCause::unproven;
  state_.opening.known_at = time;
  is_observed_ = true;
  return true;
}

bool OpeningTracker::record_trip_command(bool is_position_valid, TimePoint expires_at,
                                         TimePoint now) {
  trip_expires_at_ = std::max(now, expires_at);
  trip_deadline_ = trip_expires_at_ + max_opening_lag;
  position_gap_start_ = is_position_valid || measured_at_ == TimePoint{} ? now : measured_at_;
  close_commanded_at_ = {};
  return get_cause() == OpeningCause::none &&
         now - position_gap_start_ <= timing::scale_to_telemetry(max_position_gap);
}

void OpeningTracker::record_stop() {
  const bool may_open =
      get_cause() == OpeningCause::none && trip_deadline_ != TimePoint{} && !has_trip_failed();
  const bool is_left_to_ledger =
      origin_ != Origin::clean_stop && !is_observed_ && get_cause() != OpeningCause::trip;
  state_.is_final = !may_open && !is_left_to_ledger;
}

bool OpeningTracker::is_open_by_trip_at(TimePoint opened_at) const {
  const BreakerOpening& opening = state_.opening;
  if (opening.cause == OpeningCause::unproven && opening.known_at >= opened_at) {
    return false;
  }
  if (may_have_unjournalled_trip() && opening.opened_at < opened_at) {
    return true;
  }
  const TimePoint limit = opened_at + opening_time_tolerance;
  return opening.cause == OpeningCause::trip
             ? opening.opened_at <= limit
             : opening.cause != OpeningCause::none && !is_observed_ && opening.known_at <= limit;
}

bool OpeningTracker::record_restoration(TimePoint issued_at) {
  const bool is_new = std::exchange(state_.restoration_at, issued_at) != issued_at;
  if (is_new) {
    remaining_close_count_ = max_close_count;
  }
  return is_new;
}

bool OpeningTracker::is_close_command_due() const {
  return remaining_close_count_ > 0 && measured_at_ >= close_commanded_at_ + close_retry_interval;
}

void OpeningTracker::record_close_command(TimePoint now) {
  close_commanded_at_ = now;
  trip_deadline_ = {};
  remaining_close_count_ -= std::min(remaining_close_count_, 1U);
}

void OpeningTracker::shift_times(Duration step) {
  for (TimePoint* const time :
       {&measured_at_, &measured_closed_at_, &invalid_at_, &trip_expires_at_, &trip_deadline_,
        &position_gap_start_, &close_commanded_at_}) {
    *time += *time == TimePoint{} ? 0us : step;
  }
  if (is_observed_) {
    state_.opening.opened_at += step;
    state_.opening.known_at += step;
  }
}

void OpeningTracker::discard_future_times(TimePoint limit) {
  if (!is_observed_ && state_.opening.known_at > limit) {
    state_.opening.opened_at = state_.opening.known_at = {};
  }
}

}  // namespace ras
