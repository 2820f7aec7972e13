#include "field/substation/deficit_estimator.hpp"

#include <cmath>
#include <numeric>
#include <ranges>
#include <utility>

#include "base/time_units.hpp"
#include "field/substation/frequency_limits.hpp"
#include "field/substation/substation_parameters.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

constexpr double loop_pickup_pu = 0.01;
/// By how much a swing of 0.2 Hz exceeds the envelope, with the most noise and with none.
constexpr double max_swing_hz = 0.3;
constexpr double quiet_swing_hz = 0.15;
/// What a correct entry that has no headroom can add to the drop, by the governors that are lost.
constexpr double lost_governor_hz = 0.1;
/// Half a period of a swing of 0.2 Hz with a period of 5 s, and a phase jump.
constexpr double max_swing_hz_s = 0.4;
/// A table lets several losses use the gap from min_nadir to the first stage, by about this share.
constexpr double combination_gap_share = 0.6;
/// Suits transducers whose filters have time constants from 0 to 500 ms.
constexpr double assumed_filter_time_s = 0.25;
/// Of timing::shed_delay: most breakers open well before the deadline.
constexpr double mean_delay_share = 0.6;
/// A shed aims for this share of the largest secure drop, which leaves room for its errors.
constexpr double target_drop_share = 0.75;
/// Of the largest supply's peak power: the governors take up the rest.
constexpr std::int64_t max_peak_permille = 900;
/// While the excess is large, a swing may flatten the latest slope by this factor. A small excess
/// leaves time to wait for a steeper one.
constexpr double max_slope_ratio = 3;
/// The loop waits for another scan unless the latest slope reaches its limit within this time: a
/// scan and a shed's delay. A swing has turned by then. With no event, the meter's filter and a
/// second shed get time too.
constexpr double fall_horizon_s = 0.4;
constexpr double unreported_fall_horizon_s = 1;

/// What a shed adds for substations and breakers that do not respond. It is a surplus if all do.
struct Allowance {
  /// Of the deficit.
  double share = 0;
  /// Of the largest secure deficit.
  double max_multiple = 0;
  /// A deficit of up to this multiple leaves time for a second shed, and needs no allowance.
  double free_multiple = 0;
};
/// The substations that shed last see a slope that the first have already reduced.
constexpr Allowance unreported_allowance{0.3, 0.5, 2};
/// A fall that outlasts an entry is evidence of such failures.
constexpr Allowance reported_allowance{1, 0.4};
/// After the loop's own shed, the share is measured. Both limits are this.
constexpr double max_repeated_allowance = 2;
/// The substations that have responded have less load left for a second shed.
constexpr double repeated_shed_factor = 1.2;
/// Of the first shed. A larger estimate is more often the meter's error than a new loss.
constexpr double max_repeated_multiple = 1.3;

}  // namespace

double DeficitEstimator::get_max_secure_drop_hz() const {
  return (settings_.nominal_millihertz - settings_.min_nadir_millihertz) / 1000.0;
}

double DeficitEstimator::get_time_constant_s() const {
  return get_max_secure_drop_hz() * settings_.inertia_kw_s_per_hz / settings_.secure_deficit_kw;
}

void DeficitEstimator::add_reported_loss(std::int64_t loss_kw, Duration time) {
  if (settings_.secure_deficit_kw <= 0) {
    return;
  }
  const double drop_hz = static_cast<double>(loss_kw) * mean_delay_share *
                         to_seconds(timing::shed_delay) / settings_.inertia_kw_s_per_hz;
  advance_envelope(time);
  envelope_hz_ += drop_hz;
  for (Sample& sample : samples_) {
    sample.reported_hz += drop_hz;
  }
  reported_kw_ =
      loss_kw +
      (time < reported_at_ + SubstationParameters::max_hidden_fall_time ? reported_kw_ : 0);
  is_combination_ = time < reported_at_ + SubstationParameters::max_hidden_fall_time;
  // No entry has headroom once the frequency has settled well below nominal.
  const bool is_low = !samples_.empty() &&
                      samples_.back().time >= near_nominal_at_ + SubstationParameters::swing_window;
  max_envelope_hz_ = is_low ? envelope_hz_ + lost_governor_hz : HUGE_VAL;
  reported_at_ = time;
}

void DeficitEstimator::add_late_shed(Duration completed_at) {
  // Smaller losses need no shed, and must not delay one for an unreported loss.
  if (reported_kw_ > settings_.secure_deficit_kw) {
    window_start_ = std::max(window_start_, completed_at);
  }
}

double DeficitEstimator::find_peak_hz(Duration start) const {
  double peak_hz = std::max(0.0, samples_.back().drop_hz);
  for (const Sample& sample : samples_) {
    peak_hz = std::max(peak_hz, sample.time >= start ? sample.drop_hz : 0);
  }
  return peak_hz;
}

double DeficitEstimator::get_final_drop_hz(Duration time) const {
  if (time >= reported_at_ + SubstationParameters::max_nadir_delay) {
    return get_max_secure_drop_hz();
  }
  const double gap_hz =
      (settings_.min_nadir_millihertz - settings_.first_stage_millihertz) / 1000.0;
  return std::min(max_envelope_hz_, get_max_secure_drop_hz() +
                                        (is_combination_ ? combination_gap_share * gap_hz : 0));
}

void DeficitEstimator::advance_envelope(Duration time) {
  if (samples_.empty() || time <= envelope_at_) {
    return;
  }
  const double final_drop_hz = get_final_drop_hz(time);
  const auto advance_drop = [&](double drop_hz, Duration interval) {
    return std::lerp(std::max(final_drop_hz, drop_hz), drop_hz,
                     std::exp(-to_seconds(interval) / get_time_constant_s()));
  };
  envelope_hz_ = advance_drop(envelope_hz_, time - std::exchange(envelope_at_, time));
  // The true drop is within a swing of the latest samples, and below the trough of any swing.
  if (time >= reported_at_ + SubstationParameters::filter_settling_time) {
    envelope_hz_ =
        std::min(envelope_hz_,
                 find_peak_hz(time - 2 * SubstationParameters::max_frequency_scan) + max_swing_hz);
  }
  if (time >= reported_at_ + SubstationParameters::max_hidden_fall_time) {
    envelope_hz_ =
        std::min(envelope_hz_, advance_drop(find_peak_hz(time - SubstationParameters::swing_window),
                                            SubstationParameters::max_frequency_scan));
  }
}

double DeficitEstimator::estimate_error_hz() const {
  const std::vector<Sample> samples = list_independent_samples();
  std::vector<double> residuals_hz{0};
  for (std::size_t index = 2; index < samples.size(); ++index) {
    const auto [later, middle, earlier] =
        std::tie(samples[index - 2], samples[index - 1], samples[index]);
    const double weight =
        to_seconds(middle.time - earlier.time) / to_seconds(later.time - earlier.time);
    residuals_hz.push_back(
        std::abs(middle.drop_hz - std::lerp(earlier.drop_hz, later.drop_hz, weight)));
  }
  // For white noise, this multiple of the median residual is about 6 standard deviations.
  constexpr double residual_factor = 8;
  const auto median = residuals_hz.begin() + std::ssize(residuals_hz) / 2;
  std::ranges::nth_element(residuals_hz, median);
  return std::min(max_swing_hz, quiet_swing_hz + residual_factor * *median);
}

bool DeficitEstimator::update_excess(const Sample& sample) {
  const double excess_hz = sample.drop_hz - envelope_hz_;
  Sample& previous = samples_.back();
  if (excess_hz_s_ == 0) {
    // A meter with a deadband has measured the previous value until its last scan.
    previous.time = std::max(previous.time, sample.time - SubstationParameters::max_frequency_scan);
    window_start_ = std::max(window_start_, previous.time);
    last_shed_.reset();
  }
  const Duration interval =
      std::min(sample.time - previous.time, SubstationParameters::max_frequency_scan);
  excess_hz_s_ = std::clamp(excess_hz_s_ + std::min(excess_hz, max_swing_hz) * to_seconds(interval),
                            0.0, 2 * max_swing_hz_s);
  const bool is_exceeded = excess_hz > quiet_swing_hz && excess_hz > estimate_error_hz();
  exceeded_at_ = is_exceeded ? std::optional(exceeded_at_.value_or(sample.time)) : std::nullopt;
  return excess_hz_s_ > max_swing_hz_s ||
         (exceeded_at_ && sample.time - *exceeded_at_ > SubstationParameters::max_phase_jump_time);
}

std::vector<DeficitEstimator::Sample> DeficitEstimator::list_independent_samples() const {
  std::vector<Sample> independent;
  for (const Sample& sample : samples_ | std::views::reverse) {
    if (sample.time >= samples_.back().time - SubstationParameters::swing_window &&
        (independent.empty() ||
         independent.back().time - sample.time > SubstationParameters::max_phase_jump_time)) {
      independent.push_back({sample.time, sample.drop_hz + sample.reported_hz});
    }
  }
  return independent;
}

DeficitEstimator::Fall DeficitEstimator::estimate_fall() const {
  std::vector<Sample> samples = list_independent_samples();
  // A fall within a swing reaches no new low. The lowest earlier sample can be a phase jump.
  double largest_hz = -HUGE_VAL;
  double second_hz = -HUGE_VAL;
  for (Sample& sample : samples | std::views::reverse) {
    if (&sample == &samples.front() && sample.drop_hz < second_hz) {
      return {};
    }
    second_hz = std::clamp(sample.drop_hz, second_hz, largest_hz);
    largest_hz = std::max(largest_hz, sample.drop_hz);
    sample.drop_hz = std::max(sample.drop_hz, second_hz);
  }
  const auto compute_slope = [&](std::size_t later, std::size_t earlier) {
    return (samples[later].drop_hz - samples[earlier].drop_hz) /
           to_seconds(samples[later].time - samples[earlier].time);
  };
  std::vector<double> slopes;
  for (std::size_t earlier = 1; earlier < samples.size() && samples[earlier].time >= window_start_;
       ++earlier) {
    for (std::size_t later = 0; later < earlier; ++later) {
      slopes.push_back(compute_slope(later, earlier));
    }
  }
  if (slopes.empty()) {
    return {};
  }
  // The median over all pairs (Theil-Sen) discards a phase jump, and averages a swing.
  std::ranges::sort(slopes);
  const double median = std::midpoint(slopes[(slopes.size() - 1) / 2], slopes[slopes.size() / 2]);
  const double latest = compute_slope(0, 1);
  if (!last_shed_ || samples.size() < 3) {
    return {std::min(median, (exceeded_at_ ? max_slope_ratio : 1) * latest), latest};
  }
  // A fall that is slowing will slow further, as the filter catches up with the last shed. One that
  // has become steeper is a phase jump or a swing, until the next scan confirms it.
  const double previous = compute_slope(1, 2);
  const double slowing_hz_per_s2 =
      std::max(0.0, previous - latest) / to_seconds(samples[0].time - samples[1].time);
  return {std::min({median, previous, latest - slowing_hz_per_s2 * assumed_filter_time_s}), latest};
}

bool DeficitEstimator::can_defer_shed(const Fall& fall, Duration time) const {
  const double horizon_s =
      last_shed_ || time < reported_at_ + SubstationParameters::max_hidden_fall_time
          ? fall_horizon_s
          : unreported_fall_horizon_s;
  const double limit_hz =
      (settings_.nominal_millihertz -
       std::midpoint(settings_.min_nadir_millihertz, settings_.first_stage_millihertz)) /
      1000.0;
  return samples_.back().drop_hz + horizon_s * std::min(fall.mean_hz_per_s, fall.latest_hz_per_s) <
         limit_hz;
}

// A swing or a phase jump can double the slope, but no more supply than this goes at once.
std::int64_t DeficitEstimator::compute_max_deficit_kw(Duration time) const {
  std::int64_t largest_kw = settings_.secure_deficit_kw;
  for (const DefaultContingency& rule : settings_.contingencies) {
    if (rule.loss_permille > 0) {
      largest_kw =
          std::max<std::int64_t>(largest_kw, rule.peak_power_kw * max_peak_permille / 1000);
    }
  }
  return std::max(largest_kw, time < reported_at_ + SubstationParameters::max_hidden_fall_time
                                  ? reported_kw_
                                  : 0);
}

double DeficitEstimator::add_allowance_kw(double deficit_kw, double fall_hz_per_s,
                                          Duration time) const {
  Allowance allowance = time < reported_at_ + SubstationParameters::max_hidden_fall_time
                            ? reported_allowance
                            : unreported_allowance;
  if (last_shed_) {
    const double removed_kw =
        (last_shed_->fall_hz_per_s - fall_hz_per_s) * settings_.inertia_kw_s_per_hz;
    const double share = repeated_shed_factor * last_shed_->load_kw / std::max(removed_kw, 1.0) - 1;
    allowance = {std::clamp(share, 0.0, max_repeated_allowance), max_repeated_allowance};
  }
  const double secure_kw = settings_.secure_deficit_kw;
  return deficit_kw +
         std::clamp(allowance.share * (deficit_kw - allowance.free_multiple * secure_kw), 0.0,
                    allowance.max_multiple * secure_kw);
}

bool DeficitEstimator::add_sample(const PointSample& frequency, Duration time) {
  const bool is_valid = frequency.is_valid && std::isfinite(frequency.value);
  // A secure fall can have begun unseen, so the envelope starts again from the next sample.
  if (time - std::exchange(received_at_, time) > SubstationParameters::max_meter_silence ||
      !is_valid) {
    samples_.clear();
    exceeded_at_.reset();
    excess_hz_s_ = 0;
    frequency_hz_ = 0;
  }
  if (!is_valid) {
    return false;
  }
  // The same value is a retransmission, which says nothing of the slope.
  if (std::exchange(frequency_hz_, frequency.value) == frequency.value) {
    return false;
  }
  const Duration scan_interval = time - std::exchange(changed_at_, time);
  const Sample sample{time, settings_.nominal_millihertz / 1000.0 - frequency.value};
  if (samples_.empty()) {
    envelope_hz_ = std::max(envelope_hz_, sample.drop_hz);
    envelope_at_ = near_nominal_at_ = time;
    samples_.push_back(sample);
  }
  if (time < samples_.back().time + SubstationParameters::min_sample_spacing) {
    return false;
  }
  if (std::min(sample.drop_hz, samples_.back().drop_hz) < max_swing_hz) {
    near_nominal_at_ = time;
    max_envelope_hz_ = HUGE_VAL;
  }
  advance_envelope(time);
  const bool has_excess = update_excess(sample);
  samples_.push_back(sample);
  while (samples_.front().time < time - SubstationParameters::swing_window) {
    samples_.pop_front();
  }
  return has_excess && is_fast_scan(scan_interval);
}

std::int32_t DeficitEstimator::estimate_deficit_kw(const PointSample& frequency, Duration time) {
  if (settings_.secure_deficit_kw <= 0 || !add_sample(frequency, time)) {
    return 0;
  }
  const double drop_hz = samples_.back().drop_hz;
  const double pickup_hz = loop_pickup_pu * settings_.nominal_millihertz / 1000;
  // Below the first stage, the stages shed, and this would add a surplus.
  if (drop_hz <= std::max(pickup_hz, last_shed_ ? last_shed_->drop_hz : 0) ||
      1000 * frequency.value < static_cast<float>(settings_.first_stage_millihertz)) {
    return 0;
  }
  const auto compute_allowed_fall = [&](double share) {
    return (share * get_max_secure_drop_hz() - drop_hz) / get_time_constant_s();
  };
  const Fall fall = estimate_fall();
  if (fall.mean_hz_per_s <= std::max(0.0, compute_allowed_fall(1)) || can_defer_shed(fall, time)) {
    return 0;
  }
  const double deficit_kw = (fall.mean_hz_per_s - compute_allowed_fall(target_drop_share)) *
                            settings_.inertia_kw_s_per_hz;
  const double shed_kw = add_allowance_kw(deficit_kw, fall.mean_hz_per_s, time);
  const double max_kw =
      last_shed_ ? last_shed_->max_load_kw
                 : std::max<double>(max_repeated_multiple * shed_kw, settings_.secure_deficit_kw);
  last_shed_ = {drop_hz, fall.mean_hz_per_s,
                std::min({shed_kw, max_kw, static_cast<double>(compute_max_deficit_kw(time))}),
                max_kw};
  window_start_ = time + timing::shed_delay;
  return convert_to_default_kw(last_shed_->load_kw / 1000);
}

}  // namespace ras
