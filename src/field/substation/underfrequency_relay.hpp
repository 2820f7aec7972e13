#pragma once

#include "admin/config/node_config.hpp"
#include "field/scan_estimator.hpp"

namespace ras {

/// Staged under-frequency shedding from the local measurement. It needs no table and no WAN.
///
/// A meter sends only changes beyond its deadband, so each stage has its own timer. A stage needs a
/// second message, such as the first one's retransmission, so that one wrong sample followed by
/// silence trips nothing. After a step that is too large for one scan, a retransmission counts only
/// once the next scan is overdue. Times are monotonic.
///
/// A rising frequency restarts the timer: the deficit is already covered, and any more shed would
/// become a surplus. A frequency that stalls below the stage still trips it.
///
/// One scan of a slow meter crosses several stages. Those that a fast meter would also have tripped
/// together still do. Each further one waits until the scans can show the effect of the one before.
class UnderfrequencyRelay {
 public:
  /// A sample or a timer that has waited longer, as during a pause, may be of an excursion that has
  /// ended.
  static constexpr Duration max_input_age = 250ms;

  explicit UnderfrequencyRelay(std::span<const FeederConfig> feeders);

  /// The highest stage of the grid, which this substation's feeders need not have; 0 if unknown.
  void set_grid_first_stage(float frequency_hz) { grid_first_stage_hz_ = frequency_hz; }
  void observe(const PointSample& frequency, Duration now);
  /// Returns the feeders whose stage has timed out, once for each excursion.
  std::vector<FeederId> take_due_feeders(Duration now);
  /// The feeder's breaker has not opened, so its stage may operate again in this excursion.
  void rearm_stage(FeederId feeder);
  /// When the feeder's stage will operate, if it has picked up and the frequency stays low.
  std::optional<Duration> find_trip_time(FeederId feeder) const;
  std::optional<Duration> find_deadline() const;
  bool has_failed_transducer() const { return has_failed_transducer_; }

 private:
  struct Element {
    FeederId feeder = 0;
    UnderfrequencyStage stage;
    std::optional<Duration> below_since;
    std::optional<Duration> due_at;
    bool has_operated = false;
    /// A rise is measured from the lowest sample until the timer first restarts, and then from the
    /// last restart. So noise on a frequency that is not recovering cannot block the stage.
    float reference_hz = 0;
    bool has_restarted = false;
    /// Set by an implausible step, or a slow meter's rise, until the next measurement.
    Duration blocked_until = Duration::min();
  };

  /// The time that the frequency spends below the grid's first stage.
  struct Excursion {
    Duration started_at{};
    /// Between two different values.
    std::optional<Duration> min_scan_interval;
    double latest_fall_hz_per_s = 0;
    double max_fall_hz_per_s = 0;
  };

  float get_grid_first_stage_hz() const { return std::max(first_stage_hz_, grid_first_stage_hz_); }
  void update_excursion(const PointSample& frequency, const PointSample& previous, Duration now);
  /// The scan interval in this excursion, if it is too long to restart a stage's timer in time.
  std::optional<Duration> find_slow_scan_interval() const;
  /// When the meter can have shown the effect of the stages above stage_hz.
  Duration compute_release_time(float stage_hz) const;
  /// How long a fall of step_hz since the previous sample needs another measurement, if at all.
  std::optional<Duration> find_blocking_time(float step_hz) const;

  std::vector<Element> elements_;
  float first_stage_hz_ = 0;
  float grid_first_stage_hz_ = 0;
  PointSample previous_{.is_valid = false};
  Duration value_changed_at_{};
  std::optional<Excursion> excursion_;
  ScanEstimator scans_;
  /// The fall from the measurement before previous_ to that one.
  float previous_step_hz_ = 0;
  /// Since when the frequency has been below the first stage.
  std::optional<Duration> crossed_at_;
  bool has_failed_transducer_ = false;
};

}  // namespace ras
