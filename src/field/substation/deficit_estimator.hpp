#pragma once

// Measures, from one substation's frequency, the deficit that the scheme has left unshed.
//
// All values are drops below the nominal frequency. The *envelope* is the largest drop that a grid
// can have whose losses were all shed for correctly. It approaches the drop of min_nadir as the
// largest secure deficit would, and each reported loss adds what the delay of its shed costs. So a
// true drop beyond the envelope proves a deficit that is heading for the stages.
//
// The meter adds a local swing of bounded amplitude and period, noise, and phase jumps of bounded
// duration. The measured excess over the envelope therefore counts only if it is too large for a
// swing for longer than a phase jump, or if its integral is too large for half a period of a swing.
// Even then the loop sheds only at the last scan that leaves it time, by which a larger swing has
// usually turned. See journal/frequency-loop.md.

#include <cmath>
#include <deque>

#include "base/points.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

class DeficitEstimator {
 public:
  /// settings must outlive this. Nothing is estimated while its secure_deficit_kw is 0.
  explicit DeficitEstimator(const DefaultCommon& settings) : settings_(settings) {}

  /// Widens the envelope for a loss of supply that has just been reported. Times are monotonic.
  void add_reported_loss(std::int64_t loss_kw, Duration time);
  /// The reported losses are shed for only by completed_at, so an earlier fall is not what remains.
  void add_late_shed(Duration completed_at);
  /// Returns the load that the whole grid must shed now, or 0. It assumes that this is shed, and
  /// measures again from the samples that show the effect.
  std::int32_t estimate_deficit_kw(const PointSample& frequency, Duration time);
  /// The last shed was not executed, so the fall since then does not measure its effect.
  void discard_last_shed() { last_shed_.reset(); }

 private:
  struct Sample {
    Duration time{};
    double drop_hz = 0;
    /// What the losses that were reported later have added to the envelope.
    double reported_hz = 0;
  };

  /// Since window_start_; 0 if that is not measured yet.
  struct Fall {
    double mean_hz_per_s = 0;
    double latest_hz_per_s = 0;
  };

  struct Shed {
    double drop_hz = 0;
    double fall_hz_per_s = 0;
    double load_kw = 0;
    /// The limit of each later shed of the excursion.
    double max_load_kw = 0;
  };

  double get_max_secure_drop_hz() const;
  /// That of the envelope's approach to get_max_secure_drop_hz.
  double get_time_constant_s() const;
  /// What the envelope approaches.
  double get_final_drop_hz(Duration time) const;
  void advance_envelope(Duration time);
  /// The largest drop from start on, or the latest; at least 0.
  double find_peak_hz(Duration start) const;
  /// The largest error of a sample, other than a phase jump.
  double estimate_error_hz() const;
  /// Returns whether the excess over the envelope is more than the meter's errors explain.
  bool update_excess(const Sample& sample);
  /// Returns whether the sample is new, shows such an excess, and is from a fast scan.
  bool add_sample(const PointSample& frequency, Duration time);
  /// Newest first: recent samples that no one phase jump can share, with their reported_hz added.
  std::vector<Sample> list_independent_samples() const;
  Fall estimate_fall() const;
  /// Whether a shed after the next scan would still stop the fall above the first stage.
  bool can_defer_shed(const Fall& fall, Duration time) const;
  /// The largest supply, or the sum of the recent reported losses.
  std::int64_t compute_max_deficit_kw(Duration time) const;
  /// Returns the deficit plus an allowance for substations and breakers that do not respond.
  double add_allowance_kw(double deficit_kw, double fall_hz_per_s, Duration time) const;

  const DefaultCommon& settings_;
  /// The recent ones, oldest first.
  std::deque<Sample> samples_;
  /// The last valid value, and when it first arrived.
  float frequency_hz_ = 0;
  Duration changed_at_{};
  /// Of any sample.
  Duration received_at_{};
  double envelope_hz_ = 0;
  Duration envelope_at_{};
  /// When the latest loss was reported.
  Duration reported_at_ = Duration::min();
  std::int64_t reported_kw_ = 0;
  bool is_combination_ = false;
  /// Finite after a loss whose entry had no headroom.
  double max_envelope_hz_ = HUGE_VAL;
  /// When the drop was last within a swing of 0.
  Duration near_nominal_at_{};
  /// Since when the excess has been too large for a swing.
  std::optional<Duration> exceeded_at_;
  double excess_hz_s_ = 0;
  /// The slope is measured from here: the start of the excess, or the effect of the last shed,
  /// be it the loop's own or a late one for an event.
  Duration window_start_{};
  /// Of this excursion.
  std::optional<Shed> last_shed_;
};

}  // namespace ras
