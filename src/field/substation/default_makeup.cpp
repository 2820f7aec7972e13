#include "field/substation/default_makeup.hpp"

#include <cmath>
#include <utility>

#include "base/time_units.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// After the latest event. The frequency has passed its nadir by then.
constexpr Duration makeup_window = 8s;
constexpr Duration check_interval = 100ms;
/// Over less time, the transducer's noise would decide the slope, and the last trips would not
/// show.
Duration get_min_interval() {
  return timing::breaker_time + 100ms;
}
/// Within this time the same value is a retransmission, which says nothing of the slope.
constexpr Duration max_unchanged_scan_interval = 1100ms;
/// Suits transducers whose filters have time constants from 0 to 500 ms.
constexpr double assumed_filter_time_s = 0.2;
/// This long after a loss, the slowest of those shows most of its slope.
constexpr Duration filter_settling_time = 1s;
/// Above this, a replacement could take the frequency over its limit.
constexpr double max_relief_frequency_pu = 1.015;
/// A feeder with less of its load has opened, whatever its contact reads.
constexpr float min_remaining_share = 0.1F;

}  // namespace

DefaultMakeup::DefaultMakeup(const SubstationContext& context, DefaultEngine& local_default)
    : context_(context),
      local_default_(local_default),
      replaced_commands_(context.breakers.get_feeders().size()) {}

bool DefaultMakeup::is_active(TimePoint now) const {
  // After a step of the node's time, the times of the commands cannot be compared with the event's.
  const Duration age = context_.clock.get_monotonic(now) - detected_at_;
  return event_ && age < makeup_window &&
         std::chrono::abs(now - event_->detected_at - age) < timing::trip_deadline;
}

void DefaultMakeup::start_makeup(const EventRecord& event, TimePoint now) {
  if (event.id.is_test) {
    return;
  }
  if (!is_active(now)) {
    event_.reset();
    first_detected_at_ = event.detected_at;
    has_shares_ = false;
    extended_kw_ = 0;
    check_at_ = context_.clock.get_monotonic(now) + timing::event_life + timing::breaker_time;
  }
  const DefaultEngine::LossCoverage coverage = local_default_.get_loss_coverage(event);
  has_shares_ |= coverage.has_shares;
  update_excluded_deficit(coverage, context_.clock.get_monotonic(now));
  first_detected_at_ = std::min(first_detected_at_, event.detected_at);
  if (!event_ || (coverage.is_armed && (event.detected_at > event_->detected_at ||
                                        !local_default_.get_loss_coverage(*event_).is_armed))) {
    event_ = event;
    detected_at_ = context_.clock.get_monotonic(event.detected_at);
  }
}

void DefaultMakeup::update_excluded_deficit(const DefaultEngine::LossCoverage& coverage,
                                            Duration time) {
  if (time >= excluded_at_ + makeup_window) {
    excluded_kw_ = 0;
  } else if (coverage.has_shares && previous_ &&
             previous_->interval_start >= excluded_at_ + filter_settling_time) {
    // The slope before this event shows how much of the earlier ones the governors have left.
    constexpr double safety_factor = 2;
    const double remaining_mw = std::max(0.0, previous_->fall_hz_per_s) *
                                local_default_.get_common().inertia_kw_s_per_hz / 1000;
    excluded_kw_ =
        std::min<std::int64_t>(excluded_kw_, convert_to_default_kw(safety_factor * remaining_mw));
  }
  if (coverage.excluded_kw > 0) {
    excluded_kw_ += coverage.excluded_kw;
    excluded_at_ = time;
  }
}

void DefaultMakeup::cancel_makeup(const EventRecord& event) {
  if (!event.id.is_test && !event.is_disarmed) {
    event_.reset();
  }
}

TimePoint DefaultMakeup::get_deadline() const {
  return event_ ? context_.clock.get_time(check_at_) : no_deadline;
}

void DefaultMakeup::replace_failed_trips(TimePoint now) {
  if (!is_active(now)) {
    return event_.reset();
  }
  const Duration time = context_.clock.get_monotonic(now);
  // After a pause, the positions are out of date until the next check.
  if (time < check_at_ || time - std::exchange(check_at_, time + check_interval) > check_interval) {
    return;
  }
  const double frequency_pu = previous_
                                  ? 1000 * previous_->frequency_hz /
                                        std::max(1, local_default_.get_common().nominal_millihertz)
                                  : 1;
  if (frequency_pu > max_relief_frequency_pu) {
    return;
  }
  // On top of an extension beyond the headroom, complete shares would exceed the lost supply.
  const bool is_made_up = frequency_pu > 1 ||
                          extended_kw_ > local_default_.get_common().headroom_kw ||
                          (extended_kw_ > 0 && (!previous_ || previous_->fall_hz_per_s <= 0));
  const BreakerBank& breakers = context_.breakers;
  for (std::size_t index = 0; index < replaced_commands_.size(); ++index) {
    const FeederId feeder = breakers.get_feeders()[index];
    const auto& trip = breakers.get_last_trip(feeder);
    if (!trip || !trip->event || trip->record.version != default_version ||
        trip->event->detected_at < first_detected_at_ ||
        trip->record.commanded_at == replaced_commands_[index]) {
      continue;
    }
    // Only this substation can replace a quota. A share waits until the frequency has shown whether
    // the next shares replace it.
    const bool has_quota = local_default_.has_quota(trip->event->id.contingency);
    const Duration delay = (has_quota ? 1 : 2) * (timing::event_life + timing::breaker_time);
    if ((has_quota || !is_made_up) && now >= trip->record.commanded_at + delay &&
        breakers.has_failed_to_open(feeder) &&
        breakers.get_load_mw(feeder) >= min_remaining_share * trip->record.load_mw) {
      replaced_commands_[index] = trip->record.commanded_at;
      trip_feeders(local_default_.select_replacements(*trip, first_detected_at_), now);
    }
  }
}

void DefaultMakeup::observe_frequency(const PointSample& frequency, TimePoint received_at,
                                      TimePoint now) {
  if (!frequency.is_valid || !std::isfinite(frequency.value)) {
    return previous_.reset();
  }
  const Duration time = context_.clock.get_monotonic(received_at);
  if (previous_ && time < previous_->time + (frequency.value == previous_->frequency_hz
                                                 ? max_unchanged_scan_interval
                                                 : get_min_interval())) {
    return;
  }
  const auto earlier = std::exchange(previous_, Measurement{time, frequency.value});
  if (!earlier) {
    return;
  }
  const double interval_s = to_seconds(time - earlier->time);
  previous_->fall_hz_per_s = (earlier->frequency_hz - frequency.value) / interval_s;
  previous_->interval_start = earlier->time;
  const DefaultCommon& common = local_default_.get_common();
  // Until the shed, the slope is that of the whole loss. Below the first stage, the stages act.
  if (!is_active(now) || !has_shares_ || common.reclose_lead_ms <= 0 ||
      earlier->time < detected_at_ + timing::shed_delay ||
      frequency.value < common.first_stage_millihertz / 1000.0) {
    return;
  }
  // A wrong sample, or a loss whose event is still in flight, steepens only one interval.
  const double fall_hz_per_s = std::min(previous_->fall_hz_per_s, earlier->fall_hz_per_s);
  const double margin_hz =
      earlier->frequency_hz - fall_hz_per_s * interval_s - common.min_nadir_millihertz / 1000.0;
  // A fall that is slowing will slow further, as the filter catches up with the last shed.
  const double filter_lag_hz_per_s =
      (earlier->fall_hz_per_s - fall_hz_per_s) * assumed_filter_time_s / interval_s;
  const double allowed_hz_per_s =
      std::max(margin_hz / (common.reclose_lead_ms / 1000.0),
               static_cast<double>(excluded_kw_) / std::max(1, common.inertia_kw_s_per_hz));
  const double excess_hz_per_s = fall_hz_per_s - filter_lag_hz_per_s - allowed_hz_per_s;
  if (excess_hz_per_s > 0) {
    const std::int32_t deficit_kw =
        convert_to_default_kw(excess_hz_per_s * common.inertia_kw_s_per_hz / 1000);
    const auto feeders = local_default_.select_next_shares(deficit_kw, first_detected_at_);
    trip_feeders(feeders, now);
    extended_kw_ += deficit_kw;
    // If these trips fail, the frequency shows it.
    for (std::size_t index = 0; index < replaced_commands_.size(); ++index) {
      if (std::ranges::count(feeders, context_.breakers.get_feeders()[index]) > 0) {
        replaced_commands_[index] = now;
      }
    }
  }
}

void DefaultMakeup::trip_feeders(std::span<const FeederId> feeders, TimePoint now) {
  for (const FeederId feeder : feeders) {
    context_.breakers.trip({feeder, BreakerAction::trip, event_->id, default_version,
                            TripCause::makeup, now + timing::event_life},
                           event_, now, context_.commands);
  }
}

}  // namespace ras
