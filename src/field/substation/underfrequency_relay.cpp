#include "field/substation/underfrequency_relay.hpp"

#include <cmath>
#include <utility>

#include "base/time_units.hpp"

namespace ras {
namespace {

/// No running grid is this far below a stage: such a value is a dead or failed transducer.
constexpr float min_plausible_ratio = 0.8F;
/// A smaller rise is within the accuracy of a frequency transducer.
constexpr float min_rise_hz = 0.01F;
/// A relay that has had no measurement finds several stages crossed at once. They pick up in turn,
/// as if the frequency fell at this rate, so that each sees the effect of the one before.
constexpr float assumed_fall_hz_per_s = 1;
/// The most that generators withstand.
constexpr double max_plausible_fall_hz_per_s = 2;
/// A fall of this much in one scan is a disturbance, which makes a larger one in the next credible.
constexpr float min_disturbance_step_hz = 0.05F;
/// No grid falls this far below the first stage so soon after crossing it. A transducer that fails
/// to the end of its range does.
constexpr float failure_depth_hz = 2;
constexpr Duration max_failure_time = 200ms;
/// Of a meter that shows no slower scan.
constexpr Duration assumed_scan_interval = 250ms;
/// The mean delay of a stage. With any meter, stages that are crossed within it trip together.
constexpr Duration typical_stage_delay = 300ms;
constexpr double typical_stage_spacing_hz = 0.2;
/// A longer time between two values is taken for a deadband.
constexpr Duration max_scan_interval = 1s;
/// Generators disconnect this far below the first stage. No stage waits if the latest rate of fall
/// reaches that within release_lead.
constexpr float max_waiting_depth_hz = 1.3F;
constexpr Duration release_lead = 500ms;

bool is_retransmission(const PointSample& sample, const PointSample& previous) {
  return sample.value == previous.value && sample.measured_at == previous.measured_at &&
         sample.measured_at != TimePoint{};
}

}  // namespace

UnderfrequencyRelay::UnderfrequencyRelay(std::span<const FeederConfig> feeders) {
  for (const FeederConfig& feeder : feeders) {
    if (feeder.underfrequency) {
      elements_.push_back({feeder.feeder, *feeder.underfrequency});
      first_stage_hz_ = std::max(first_stage_hz_, feeder.underfrequency->frequency_hz);
    }
  }
}

// A meter that has sent no other value by its scan's timeout has measured the same one again.
std::optional<Duration> UnderfrequencyRelay::find_blocking_time(float step_hz) const {
  const Duration measured_interval = previous_step_hz_ < min_disturbance_step_hz
                                         ? scans_.find_interval().value_or(Duration{})
                                         : Duration{};
  for (const Duration interval :
       {std::max(measured_interval, assumed_scan_interval), assumed_scan_interval}) {
    if (step_hz > max_plausible_fall_hz_per_s * to_seconds(interval)) {
      return compute_scan_timeout(interval);
    }
  }
  return std::nullopt;
}

void UnderfrequencyRelay::update_excursion(const PointSample& frequency,
                                           const PointSample& previous, Duration now) {
  if (!frequency.is_valid || frequency.value >= get_grid_first_stage_hz()) {
    excursion_.reset();
  } else if (!excursion_) {
    excursion_ = Excursion{now};
  }
  if (previous.is_valid && frequency.value == previous.value) {
    return;
  }
  const Duration interval =
      std::min(now - std::exchange(value_changed_at_, now), max_scan_interval);
  if (excursion_ && previous.is_valid && interval > 0us) {
    excursion_->min_scan_interval =
        std::min(excursion_->min_scan_interval.value_or(interval), interval);
    excursion_->latest_fall_hz_per_s =
        std::max(0.0, (previous.value - frequency.value) / to_seconds(interval));
    excursion_->max_fall_hz_per_s =
        std::max(excursion_->max_fall_hz_per_s, excursion_->latest_fall_hz_per_s);
  }
}

std::optional<Duration> UnderfrequencyRelay::find_slow_scan_interval() const {
  return excursion_ && excursion_->min_scan_interval > typical_stage_delay
             ? excursion_->min_scan_interval
             : std::nullopt;
}

Duration UnderfrequencyRelay::compute_release_time(float stage_hz) const {
  const auto interval = find_slow_scan_interval();
  if (!interval || previous_.value - excursion_->latest_fall_hz_per_s * to_seconds(release_lead) <
                       get_grid_first_stage_hz() - max_waiting_depth_hz) {
    return Duration::min();
  }
  const double immediate_hz =
      get_grid_first_stage_hz() - excursion_->max_fall_hz_per_s * to_seconds(typical_stage_delay);
  const auto rank =
      static_cast<int>(std::ceil((immediate_hz - stage_hz) / typical_stage_spacing_hz));
  // The first scan after a trip includes the fall before it, so only the second shows a rise.
  return rank > 0
             ? excursion_->started_at + (2 * rank - 1) * *interval + compute_scan_timeout(*interval)
             : Duration::min();
}

void UnderfrequencyRelay::observe(const PointSample& frequency, Duration now) {
  const PointSample previous = std::exchange(previous_, frequency);
  const bool had_measurement = previous.is_valid;
  const float step_hz = had_measurement ? previous.value - frequency.value : 0;
  const auto blocking_time = find_blocking_time(step_hz);
  if (!is_retransmission(frequency, previous)) {
    scans_.add_scan(now);
    previous_step_hz_ = step_hz;
  }
  update_excursion(frequency, previous, now);
  if (frequency.is_valid) {
    crossed_at_ =
        frequency.value < first_stage_hz_ ? std::optional(crossed_at_.value_or(now)) : std::nullopt;
    has_failed_transducer_ = crossed_at_ && frequency.value < first_stage_hz_ - failure_depth_hz &&
                             (has_failed_transducer_ || now - *crossed_at_ <= max_failure_time);
  }
  for (Element& element : elements_) {
    const bool is_below = frequency.is_valid && !has_failed_transducer_ &&
                          frequency.value < element.stage.frequency_hz &&
                          frequency.value > min_plausible_ratio * element.stage.frequency_hz;
    if (!is_retransmission(frequency, previous)) {
      element.blocked_until = Duration::min();
    }
    if (!is_below) {
      element = {element.feeder, element.stage};
    } else if (!element.below_since) {
      const std::chrono::duration<float> fall_time(
          had_measurement ? 0
                          : (first_stage_hz_ - element.stage.frequency_hz) / assumed_fall_hz_per_s);
      element.below_since = now + std::chrono::round<std::chrono::milliseconds>(fall_time);
      if (blocking_time) {
        element.blocked_until = now + *blocking_time;
      }
      element.reference_hz = frequency.value;
    } else if (frequency.value >= element.reference_hz + min_rise_hz) {
      element.below_since = std::max(now, *element.below_since);
      element.due_at.reset();
      element.reference_hz = frequency.value;
      element.has_restarted = true;
      if (const auto interval = find_slow_scan_interval()) {
        element.blocked_until = now + compute_scan_timeout(*interval);
      }
    } else if (!element.has_operated) {
      if (!element.has_restarted) {
        element.reference_hz = std::min(element.reference_hz, frequency.value);
      }
      element.due_at =
          std::max({now, *element.below_since + element.stage.delay, element.blocked_until,
                    compute_release_time(element.stage.frequency_hz)});
    }
  }
}

std::vector<FeederId> UnderfrequencyRelay::take_due_feeders(Duration now) {
  std::vector<FeederId> feeders;
  for (Element& element : elements_) {
    if (element.due_at && now >= *element.due_at &&
        now - *std::exchange(element.due_at, std::nullopt) <= max_input_age) {
      element.has_operated = true;
      feeders.push_back(element.feeder);
    }
  }
  return feeders;
}

void UnderfrequencyRelay::rearm_stage(FeederId feeder) {
  if (const auto element = std::ranges::find(elements_, feeder, &Element::feeder);
      element != elements_.end()) {
    element->has_operated = false;
  }
}

std::optional<Duration> UnderfrequencyRelay::find_trip_time(FeederId feeder) const {
  const auto element = std::ranges::find(elements_, feeder, &Element::feeder);
  if (element == elements_.end() || !element->below_since || element->has_operated) {
    return std::nullopt;
  }
  return element->due_at.value_or(*element->below_since + element->stage.delay);
}

std::optional<Duration> UnderfrequencyRelay::find_deadline() const {
  std::optional<Duration> deadline;
  for (const Element& element : elements_) {
    if (element.due_at && (!deadline || element.due_at < deadline)) {
      deadline = element.due_at;
    }
  }
  return deadline;
}

}  // namespace ras
