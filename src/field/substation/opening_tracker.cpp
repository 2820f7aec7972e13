#include "field/substation/opening_tracker.hpp"

#include <algorithm>
#include <utility>

#include "field/substation/substation_parameters.hpp"
#include "net/goose/goose_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr std::uint32_t max_close_count = 4;

/// An older position shows nothing of the present: the loss of later states is not yet evident.
Duration get_max_position_age() {
  return 2 * timing::telemetry_period;
}

}  // namespace

OpeningTracker::OpeningTracker(const State& stored)
    : state_{.opening = stored.opening,
             .restoration_at = stored.restoration_at,
             .operation_count = stored.operation_count},
      is_from_journal_(true) {
  if (get_cause() == OpeningCause::trip) {
    state_.opening.tripped_load_mw = stored.opening.tripped_load_mw.value_or(0);
  }
  interrupt_observation();
  if (stored.pending_trip) {
    trip_load_mw_ = stored.pending_trip->load_mw;
    trip_expires_at_ = stored.pending_trip->commanded_at + timing::event_life;
    trip_deadline_ = trip_expires_at_ + SubstationParameters::max_opening_lag;
  }
}

std::optional<UncommandedOpening> OpeningTracker::find_uncommanded_opening(
    const PointSample& sample, TimePoint received_at) const {
  if (!sample.is_valid || sample.is_closed || received_at <= close_steady_at_) {
    return std::nullopt;
  }
  if (may_be_open_by_bounce_) {
    return UncommandedOpening{state_.opening.feeder, measured_closed_at_, state_.opening.opened_at};
  }
  if (get_cause() != OpeningCause::none || has_outstanding_trip()) {
    return std::nullopt;
  }
  return UncommandedOpening{state_.opening.feeder, std::min(state_.opening.known_at, received_at),
                            received_at, !is_first_position(sample)};
}

bool OpeningTracker::is_reclose(const PointSample& sample, TimePoint received_at) const {
  return sample.is_valid && sample.is_closed &&
         (get_cause() == OpeningCause::none
              ? may_be_closed_by_bounce() && received_at > bounce_deadline_
              : !is_bouncing(received_at));
}

bool OpeningTracker::observe_sample(const PointSample& sample, TimePoint received_at) {
  const auto earlier = std::pair(get_cause(), state_.operation_count);
  if (!sample.is_valid) {
    observe_invalid_position(received_at);
    return get_cause() != earlier.first;
  }
  if (sample.is_closed) {
    observe_closed_position(sample, received_at);
  } else {
    if (get_cause() == OpeningCause::none) {
      observe_opening(sample, received_at);
    }
    observe_open_position(sample, received_at);
  }
  measured_at_ = received_at;
  invalid_at_ = {};
  is_interrupted_ = has_missed_state_ = false;
  return std::pair(get_cause(), state_.operation_count) != earlier;
}

void OpeningTracker::observe_closed_position(const PointSample& sample, TimePoint received_at) {
  const bool has_closed = is_reclose(sample, received_at);
  if (has_closed) {
    bounce_deadline_ = {};
    close_steady_at_ = received_at + GooseParameters::max_bounce_time;
  } else if (is_bouncing(received_at) && !may_be_open_by_bounce_) {
    bounce_deadline_ = state_.opening.opened_at + GooseParameters::max_bounce_time;
  }
  may_be_open_by_bounce_ = false;
  measured_closed_at_ = received_at;
  // Under a trip command, the counter can advance before the position does.
  if (has_closed || !closed_count_ || !has_outstanding_trip()) {
    closed_count_ = sample.operation_count;
  }
  state_.opening = {.feeder = state_.opening.feeder, .known_at = received_at};
  state_.operation_count.reset();
}

void OpeningTracker::observe_opening(const PointSample& sample, TimePoint received_at) {
  BreakerOpening& opening = state_.opening;
  opening.opened_at = received_at;
  is_from_journal_ = false;
  bounce_deadline_ = {};
  if (!has_outstanding_trip()) {
    may_be_open_by_bounce_ = true;
    // An earlier run can have tripped the breaker without recording that.
    opening.cause = measured_at_ == TimePoint{} ? OpeningCause::unproven : OpeningCause::local;
    return;
  }
  opening.cause =
      is_trip_observed(sample, received_at) ? OpeningCause::trip : OpeningCause::unproven;
  opening.tripped_load_mw = trip_load_mw_;
  is_interrupted_ = false;
  // Only a command that is still asserted can open the breaker a second time.
  trip_deadline_ = std::min(
      trip_deadline_, std::max(trip_expires_at_, received_at + GooseParameters::max_bounce_time));
}

bool OpeningTracker::is_trip_observed(const PointSample& sample, TimePoint received_at) const {
  const bool was_closed = measured_at_ != TimePoint{} &&
                          measured_closed_at_ >= trip_commanded_at_ - get_max_position_age();
  // A breaker passes through the intermediate position, which is invalid.
  const bool was_valid = invalid_at_ == TimePoint{} ||
                         (invalid_at_ >= trip_commanded_at_ &&
                          received_at <= invalid_at_ + SubstationParameters::max_opening_lag);
  const bool is_only_operation =
      !has_missed_state_ ||
      (has_counted_trip(sample) && received_at <= measured_closed_at_ + get_max_position_age());
  return was_closed && was_valid && is_only_operation &&
         received_at <= trip_deadline_ + timing::telemetry_period;
}

bool OpeningTracker::has_counted_trip(const PointSample& sample) const {
  return closed_count_ && sample.operation_count == *closed_count_ + 1;
}

void OpeningTracker::observe_open_position(const PointSample& sample, TimePoint received_at) {
  BreakerOpening& opening = state_.opening;
  if (get_cause() == OpeningCause::trip) {
    // The counter can follow the position by a few states.
    if (!state_.operation_count && has_counted_trip(sample)) {
      state_.operation_count = sample.operation_count;
    }
    const auto expected_count = state_.operation_count ? state_.operation_count : closed_count_;
    const bool has_operated =
        expected_count && sample.operation_count && sample.operation_count != expected_count;
    if (has_operated || (is_interrupted_ && !sample.operation_count)) {
      opening.cause = OpeningCause::unproven;
      state_.operation_count.reset();
    }
  } else if (!is_interrupted_ && sample.operation_count != open_count_) {
    opening.id = no_opening_id;
  }
  open_count_ = sample.operation_count;
  may_be_open_by_bounce_ = may_be_open_by_bounce_ && received_at <= close_steady_at_;
  opening.known_at = received_at;
  // A journal that shows a local opening can be older than a trip.
  const bool is_confirmable = get_cause() == OpeningCause::unproven ||
                              (get_cause() == OpeningCause::local && is_from_journal_);
  if (is_confirmable && opening.id == no_opening_id) {
    const auto time_us = static_cast<OpeningId>(received_at.time_since_epoch().count());
    opening.id = last_id_ = std::max(last_id_ + 1, time_us);
  }
}

void OpeningTracker::observe_invalid_position(TimePoint received_at) {
  invalid_at_ = invalid_at_ == TimePoint{} ? received_at : invalid_at_;
  if (!is_bouncing(received_at)) {
    interrupt_observation();
  }
}

bool OpeningTracker::observe_missed_state() {
  const OpeningCause earlier_cause = get_cause();
  has_missed_state_ = true;
  interrupt_observation();
  return get_cause() != earlier_cause;
}

void OpeningTracker::interrupt_observation() {
  is_interrupted_ = true;
  state_.opening.id = no_opening_id;
  if (get_cause() == OpeningCause::trip && !state_.operation_count) {
    state_.opening.cause = OpeningCause::unproven;
  }
  // A close command that can have moved the breaker is not repeated: it may have met a fault.
  if (remaining_close_count_ < max_close_count) {
    remaining_close_count_ = 0;
  }
}

bool OpeningTracker::is_bouncing(TimePoint received_at) const {
  return get_cause() != OpeningCause::none && !is_from_journal_ &&
         received_at <= state_.opening.opened_at + GooseParameters::max_bounce_time;
}

bool OpeningTracker::has_recent_position(TimePoint now) const {
  return !is_interrupted_ && invalid_at_ == TimePoint{} &&
         now <= measured_at_ + get_max_position_age();
}

bool OpeningTracker::record_trip_command(bool is_position_valid, float load_mw,
                                         TimePoint expires_at, TimePoint now) {
  if (now > trip_deadline_) {
    trip_commanded_at_ = now;
    trip_load_mw_ = load_mw;
  }
  trip_expires_at_ = std::max(now, expires_at);
  trip_deadline_ = trip_expires_at_ + SubstationParameters::max_opening_lag;
  close_commanded_at_ = {};
  return get_cause() == OpeningCause::none &&
         (is_position_valid || measured_at_ == TimePoint{} ||
          now - measured_at_ <= timing::scale_to_telemetry(SubstationParameters::max_position_gap));
}

bool OpeningTracker::has_proof(TimePoint now) const {
  return get_cause() == OpeningCause::trip && has_recent_position(now);
}

bool OpeningTracker::is_confirmed_by(OpeningId id, TimePoint now) const {
  return id != no_opening_id && id == state_.opening.id && has_recent_position(now);
}

bool OpeningTracker::record_restoration(TimePoint issued_at) {
  const bool is_new = std::exchange(state_.restoration_at, issued_at) != issued_at;
  if (is_new) {
    remaining_close_count_ = max_close_count;
  }
  return is_new;
}

bool OpeningTracker::is_close_command_due() const {
  return remaining_close_count_ > 0 &&
         measured_at_ >= close_commanded_at_ + SubstationParameters::close_retry_interval;
}

void OpeningTracker::record_close_command(TimePoint now) {
  close_commanded_at_ = now;
  trip_deadline_ = {};
  remaining_close_count_ -= std::min(remaining_close_count_, 1U);
}

void OpeningTracker::shift_times(Duration step) {
  if (measured_at_ != TimePoint{}) {
    state_.opening.known_at += step;
  }
  if (!is_from_journal_ && get_cause() != OpeningCause::none) {
    state_.opening.opened_at += step;
  }
  for (TimePoint* const time :
       {&measured_at_, &measured_closed_at_, &invalid_at_, &trip_commanded_at_, &trip_expires_at_,
        &trip_deadline_, &close_commanded_at_, &bounce_deadline_, &close_steady_at_}) {
    *time += *time == TimePoint{} ? 0us : step;
  }
}

void OpeningTracker::discard_future_times(TimePoint limit) {
  for (TimePoint* const time : {&state_.opening.opened_at, &state_.opening.known_at}) {
    *time = is_from_journal_ && *time > limit ? TimePoint{} : *time;
  }
}

}  // namespace ras
