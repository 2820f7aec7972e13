#include "field/substation/underfrequency_relay.hpp"

#include <cmath>
#include <utility>

#include "base/time_units.hpp"
#include "field/substation/frequency_limits.hpp"
#include "field/substation/substation_parameters.hpp"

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
/// No grid falls this far below the first stage so soon after crossing it. A transducer that fails
/// to the end of its range does.
constexpr float failure_depth_hz = 2;
/// A slow meter that crosses a stage by such a step follows the fall as closely as a fast one. So
/// does a fast meter whose deadband, of up to half of this, makes it seem slow.
constexpr float max_tracking_step_hz = 0.1F;

bool is_retransmission(const PointSample& sample, const PointSample& previous) {
  return sample.value == previous.value && sample.measured_at == previous.measured_at &&
         sample.measured_at != TimePoint{};
}

}  // namespace

UnderfrequencyRelay::UnderfrequencyRelay(std::span<const FeederConfig> feeders) {
  for (const FeederConfig& feeder : feeders) {
    has_waiver_ |= feeder.allows_slow_frequency_scan;
    if (feeder.underfrequency) {
      elements_.push_back(
          {feeder.feeder, *feeder.underfrequency, feeder.allows_slow_frequency_scan});
      first_stage_hz_ = std::max(first_stage_hz_, feeder.underfrequency->frequency_hz);
    }
  }
}

bool UnderfrequencyRelay::lacks_waiver() const {
  return scan_.is_slow() &&
         !(has_waiver_ && std::ranges::all_of(elements_, &Element::allows_slow_scan));
}

void UnderfrequencyRelay::observe(const PointSample& frequency, Duration now) {
  const PointSample previous = std::exchange(previous_, frequency);
  const bool had_measurement = previous.is_valid;
  const float step_hz = had_measurement ? previous.value - frequency.value : 0;
  const bool is_step_plausible =
      step_hz <= max_plausible_fall_hz_per_s * to_seconds(SubstationParameters::max_frequency_scan);
  scan_.observe(frequency, now);
  const Duration expected_scan =
      scan_.is_slow()
          ? SubstationParameters::max_frequency_scan
          : std::max(SubstationParameters::max_frequency_scan, scan_.get_interval().value_or(0ms));
  if (frequency.is_valid) {
    crossed_at_ =
        frequency.value < first_stage_hz_ ? std::optional(crossed_at_.value_or(now)) : std::nullopt;
    has_failed_transducer_ =
        crossed_at_ && frequency.value < first_stage_hz_ - failure_depth_hz &&
        (has_failed_transducer_ || now - *crossed_at_ <= SubstationParameters::max_failure_time);
  }
  for (Element& element : elements_) {
    const bool is_below = frequency.is_valid && !has_failed_transducer_ &&
                          frequency.value < element.stage.frequency_hz &&
                          frequency.value > min_plausible_ratio * element.stage.frequency_hz;
    if (!is_retransmission(frequency, previous)) {
      element.blocked_until = Duration::min();
    }
    if (!is_below) {
      element = {element.feeder, element.stage, element.allows_slow_scan};
    } else if (!element.below_since) {
      if (const bool is_tracked = had_measurement && step_hz <= max_tracking_step_hz &&
                                  previous.value >= element.stage.frequency_hz;
          scan_.is_slow() && !element.allows_slow_scan && !is_tracked) {
        continue;
      }
      const std::chrono::duration<float> fall_time(
          had_measurement ? 0
                          : (first_stage_hz_ - element.stage.frequency_hz) / assumed_fall_hz_per_s);
      element.below_since = now + std::chrono::round<std::chrono::milliseconds>(fall_time);
      // A meter that has sent no other value by its scan's timeout has measured the same one again.
      if (!is_step_plausible) {
        element.blocked_until = now + compute_scan_timeout(expected_scan);
      }
      element.reference_hz = frequency.value;
    } else if (frequency.value >= element.reference_hz + min_rise_hz) {
      element.below_since = std::max(now, *element.below_since);
      element.due_at.reset();
      element.reference_hz = frequency.value;
      element.has_restarted = true;
    } else if (!element.has_operated) {
      if (!element.has_restarted) {
        element.reference_hz = std::min(element.reference_hz, frequency.value);
      }
      element.due_at =
          std::max({now, *element.below_since + element.stage.delay, element.blocked_until});
    }
  }
}

std::vector<FeederId> UnderfrequencyRelay::take_due_feeders(Duration now) {
  std::vector<FeederId> feeders;
  for (Element& element : elements_) {
    if (element.due_at && now >= *element.due_at &&
        now - *std::exchange(element.due_at, std::nullopt) <= SubstationParameters::max_input_age) {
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

void UnderfrequencyRelay::reset_stages() {
  previous_.is_valid = false;
  for (Element& element : elements_) {
    element = {element.feeder, element.stage, element.allows_slow_scan};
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
