#include "field/substation/quota_replacer.hpp"

#include <utility>

#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Above this, a replacement could take the frequency over its limit.
constexpr double max_relief_frequency_pu = 1.015;
/// A feeder with less of its load has opened, whatever its contact reads.
constexpr float min_remaining_share = 0.1F;

}  // namespace

QuotaReplacer::QuotaReplacer(const SubstationContext& context, DefaultEngine& local_default)
    : context_(context),
      local_default_(local_default),
      replaced_commands_(context.breakers.get_feeders().size()) {}

void QuotaReplacer::watch_trips(const EventRecord& event, TimePoint now) {
  if (event.id.is_test || !local_default_.has_quota(event.id.contingency)) {
    return;
  }
  const Duration time = context_.clock.get_monotonic(now);
  first_detected_at_ = std::min(check_at_ ? first_detected_at_ : no_deadline, event.detected_at);
  check_at_ = check_at_.value_or(time + timing::event_life + timing::breaker_time);
  ends_at_ = time + timing::scale_to_telemetry(SubstationParameters::replacement_window);
}

void QuotaReplacer::observe_frequency(const PointSample& frequency) {
  is_frequency_high_ = frequency.is_valid &&
                       1000 * frequency.value >
                           max_relief_frequency_pu * local_default_.get_common().nominal_millihertz;
}

TimePoint QuotaReplacer::get_deadline() const {
  return check_at_ ? context_.clock.get_time(*check_at_) : no_deadline;
}

void QuotaReplacer::replace_failed_trips(TimePoint now) {
  const Duration time = context_.clock.get_monotonic(now);
  if (!check_at_ || time >= ends_at_) {
    return check_at_.reset();
  }
  // After a pause, the positions are out of date until the next check.
  if (time < *check_at_ ||
      time - std::exchange(*check_at_, time + SubstationParameters::failure_check_interval) >
          SubstationParameters::failure_check_interval ||
      is_frequency_high_) {
    return;
  }
  BreakerBank& breakers = context_.breakers;
  for (std::size_t index = 0; index < replaced_commands_.size(); ++index) {
    const FeederId feeder = breakers.get_feeders()[index];
    const auto& trip = breakers.get_last_trip(feeder);
    if (!trip || !trip->event || trip->record.version != default_version ||
        trip->event->detected_at < first_detected_at_ ||
        !local_default_.has_quota(trip->event->id.contingency) ||
        trip->record.commanded_at == replaced_commands_[index] ||
        now < trip->record.commanded_at + timing::event_life + timing::breaker_time ||
        !breakers.has_failed_to_open(feeder) ||
        breakers.get_load_mw(feeder) < min_remaining_share * trip->record.load_mw) {
      continue;
    }
    replaced_commands_[index] = trip->record.commanded_at;
    for (const FeederId replacement :
         local_default_.select_replacements(*trip, first_detected_at_)) {
      breakers.trip({replacement, BreakerAction::trip, trip->event->id, default_version,
                     TripCause::makeup, now + timing::event_life},
                    trip->event, now, context_.outputs);
    }
  }
}

}  // namespace ras
