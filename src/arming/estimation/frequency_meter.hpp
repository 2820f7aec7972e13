#pragma once

#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

/// A straight line through the measured drops below the nominal frequency.
struct FrequencyFit {
  /// At the end of the window.
  double drop_hz = 0;
  double drop_rate_hz_per_s = 0;
  /// The root mean square of the measurements' distances from the line.
  double residual_hz = 0;
};

/// The recent course of the frequency, from the samples of all substations. The present value
/// alone does not show how far an earlier shed will still raise it.
class FrequencyMeter {
 public:
  /// Takes constant time, and allocates nothing.
  void add_sample(float frequency_hz, TimePoint measured_at);
  /// Absent if too few samples are younger than max_age.
  std::optional<FrequencyTrend> compute_trend(const FrequencyModel& model, TimePoint now,
                                              Duration max_age) const;
  /// By least squares over the window that ends at now. It is slower than compute_trend, but
  /// averages a swing. Absent if the samples span less than half of the window.
  std::optional<FrequencyFit> fit_trend(const FrequencyModel& model, TimePoint now,
                                        Duration window) const;
  /// When the latest excursion below threshold_hz in [since, until] began. The frequency is
  /// extrapolated from the latest samples to until.
  std::optional<TimePoint> find_time_below(const FrequencyModel& model, double threshold_hz,
                                           TimePoint since, TimePoint until) const;
  /// The median sample of each 100 ms from since to until that has any, oldest first.
  std::vector<std::pair<float, TimePoint>> list_medians(TimePoint since, TimePoint until) const;

 private:
  /// The first samples that were measured within one bin_width.
  struct Bin {
    std::int64_t index = -1;
    std::size_t sample_count = 0;
    std::array<std::pair<float, TimePoint>, 9> samples{};
  };

  static constexpr std::int64_t bin_count = 300;

  std::vector<Bin> bins_ = std::vector<Bin>(bin_count);
};

}  // namespace ras
