#include "arming/estimation/frequency_meter.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "arming/estimation/screening_parameters.hpp"
#include "base/time_units.hpp"

namespace ras {
namespace {

/// The rate is the median of this many slopes, so that one jump of the measurements is no trend.
constexpr std::size_t slope_count = 5;

template <typename Value, std::size_t Size>
Value find_median(std::array<Value, Size> values, std::size_t count) {
  std::nth_element(values.begin(), values.begin() + count / 2, values.begin() + count);
  return values[count / 2];
}

}  // namespace

void FrequencyMeter::add_sample(float frequency_hz, TimePoint measured_at) {
  const std::int64_t index = std::max<std::int64_t>(
      0, measured_at.time_since_epoch() / ScreeningParameters::frequency_bin_width);
  Bin& bin = bins_[index % bin_count];
  if (bin.index != index) {
    bin.index = index;
    bin.sample_count = 0;
  }
  if (bin.sample_count < bin.samples.size()) {
    bin.samples[bin.sample_count++] = {frequency_hz, measured_at};
  }
}

std::optional<FrequencyTrend> FrequencyMeter::compute_trend(const FrequencyModel& model,
                                                            TimePoint now, Duration max_age) const {
  FrequencyTrend trend;
  std::optional<TimePoint> previous_time;
  std::array<double, slope_count> slopes{};
  std::array<TimePoint, slope_count> slope_starts{};
  std::size_t step_count = 0;
  const std::int64_t last_index = now.time_since_epoch() / ScreeningParameters::frequency_bin_width;
  for (auto index = std::max<std::int64_t>(0, last_index - bin_count + 1); index <= last_index;
       ++index) {
    const Bin& bin = bins_[index % bin_count];
    if (bin.index != index) {
      continue;
    }
    const auto [frequency_hz, time] = find_median(bin.samples, bin.sample_count);
    const double drop_hz = model.nominal_hz - frequency_hz;
    if (!previous_time) {
      trend.lagged_drop_hz = drop_hz;
    } else if (time - *previous_time < ScreeningParameters::frequency_bin_width / 2) {
      continue;
    } else {
      // A steady value gives no samples. The slopes before such a gap are no longer the trend.
      step_count = time - *previous_time > 2 * max_age ? 0 : step_count;
      const double step_s = to_seconds(time - *previous_time);
      slope_starts[step_count % slope_count] = *previous_time;
      slopes[step_count++ % slope_count] = (drop_hz - trend.drop_hz) / step_s;
      trend.lagged_drop_hz = std::lerp((drop_hz + trend.drop_hz) / 2, trend.lagged_drop_hz,
                                       std::exp(-step_s / model.governor_time_constant_s));
    }
    trend.drop_hz = drop_hz;
    previous_time = time;
  }
  if (!previous_time || step_count == 0 || now - *previous_time > max_age) {
    return std::nullopt;
  }
  const std::size_t count = std::min(step_count, slope_count);
  trend.drop_rate_hz_per_s = find_median(slopes, count);
  // The median follows a change once most of the slopes start after it.
  trend.rate_measured_from = slope_starts[(step_count - 1 - count / 2) % slope_count];
  return trend;
}

std::optional<FrequencyFit> FrequencyMeter::fit_trend(const FrequencyModel& model, TimePoint now,
                                                      Duration window) const {
  std::vector<std::pair<double, double>> points;
  for (const Bin& bin : bins_) {
    if (bin.sample_count == 0) {
      continue;
    }
    const auto [frequency_hz, time] = find_median(bin.samples, bin.sample_count);
    if (time > now - window && time <= now) {
      points.emplace_back(to_seconds(time - now), model.nominal_hz - frequency_hz);
    }
  }
  if (points.empty() ||
      std::ranges::max(points).first - std::ranges::min(points).first < to_seconds(window) / 2) {
    return std::nullopt;
  }
  const auto compute_mean = [&](const auto& get_term) {
    double sum = 0;
    for (const auto& [time_s, drop_hz] : points) {
      sum += get_term(time_s, drop_hz);
    }
    return sum / static_cast<double>(points.size());
  };
  const double mean_s = compute_mean([](double time_s, double) { return time_s; });
  FrequencyFit fit;
  fit.drop_rate_hz_per_s =
      compute_mean([&](double time_s, double drop_hz) { return (time_s - mean_s) * drop_hz; }) /
      compute_mean([&](double time_s, double) { return (time_s - mean_s) * time_s; });
  fit.drop_hz = compute_mean(
      [&](double time_s, double drop_hz) { return drop_hz - fit.drop_rate_hz_per_s * time_s; });
  fit.residual_hz = std::sqrt(compute_mean([&](double time_s, double drop_hz) {
    return std::pow(drop_hz - fit.drop_hz - fit.drop_rate_hz_per_s * time_s, 2);
  }));
  return fit;
}

std::vector<std::pair<float, TimePoint>> FrequencyMeter::list_medians(TimePoint since,
                                                                      TimePoint until) const {
  std::vector<std::pair<float, TimePoint>> medians;
  const std::int64_t last_index =
      until.time_since_epoch() / ScreeningParameters::frequency_bin_width;
  for (auto index = std::max<std::int64_t>(
           {0, last_index - bin_count + 1,
            since.time_since_epoch() / ScreeningParameters::frequency_bin_width});
       index <= last_index; ++index) {
    if (const Bin& bin = bins_[index % bin_count]; bin.index == index) {
      medians.push_back(find_median(bin.samples, bin.sample_count));
    }
  }
  return medians;
}

std::optional<TimePoint> FrequencyMeter::find_time_below(const FrequencyModel& model,
                                                         double threshold_hz, TimePoint since,
                                                         TimePoint until) const {
  const std::int64_t last_index =
      until.time_since_epoch() / ScreeningParameters::frequency_bin_width;
  TimePoint measured_at = until;
  std::optional<TimePoint> began_at;
  bool is_below = false;
  for (auto index = std::max<std::int64_t>(
           {0, last_index - bin_count + 1,
            since.time_since_epoch() / ScreeningParameters::frequency_bin_width});
       index <= last_index; ++index) {
    if (const Bin& bin = bins_[index % bin_count]; bin.index == index) {
      const auto [frequency_hz, time] = find_median(bin.samples, bin.sample_count);
      if (!std::exchange(is_below, frequency_hz < threshold_hz) && is_below) {
        began_at = time;
      }
      measured_at = time;
    }
  }
  const auto trend = compute_trend(model, until, ScreeningParameters::max_frequency_extrapolation);
  const bool will_be_below =
      trend && trend->drop_hz + trend->drop_rate_hz_per_s * to_seconds(until - measured_at) >
                   model.nominal_hz - threshold_hz;
  return will_be_below && !is_below ? until : began_at;
}

}  // namespace ras
