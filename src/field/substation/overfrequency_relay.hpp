#pragma once

#include <deque>

#include "field/substation/breaker_bank.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

/// Recloses feeders that the substation has just shed, if the local frequency is about to exceed
/// its limit. It needs no table and no WAN, so it bounds a surplus that no node could foresee.
///
/// The excess is the frequency, extrapolated by DefaultCommon::reclose_lead_ms, less a threshold
/// just under the limit. Each open feeder integrates the excess, and closes at a value of its own.
/// The values are spread evenly over the grid, and all substations see one frequency. So the load
/// returns gradually, and only until the rise has slowed enough.
///
/// A local swing rises too, but only for half of its period, and not above its earlier peaks. So
/// while there is time, the rise must have lasted, and have passed the last peak clearly.
class OverfrequencyRelay {
 public:
  /// The arguments must outlive this. No inhibited feeder closes: only those of substation do, and
  /// those that a table has opened which is newer than the default.
  OverfrequencyRelay(const BreakerBank& breakers, const DefaultCommon& settings,
                     const DefaultSubstation& substation);

  /// The snapshot time of the local default, which changes with the settings.
  void set_default_time(TimePoint time) { default_time_ = time; }

  /// Returns the feeders to close. measured_at is monotonic, and events are those of the event log.
  std::vector<FeederId> select_feeders(const PointSample& frequency, Duration measured_at,
                                       TimePoint now, std::span<const EventRecord> events = {});
  bool has_operated_recently(Duration monotonic) const { return monotonic < alarm_ends_at_; }

 private:
  struct Measurement {
    Duration time{};
    double frequency_hz = 0;
    double slope_hz_per_s = 0;
    double excess_hz = 0;
  };

  /// Adds the measurement, and returns whether it shows a lasting rise towards the limit.
  bool add_measurement(Measurement latest);
  double compute_excess_hz(const Measurement& latest) const;
  bool can_be_swing(const Measurement& latest) const;
  /// Whether one supply, or the surplus that the slope shows, accounts for the recent losses.
  bool can_all_have_returned(std::span<const EventRecord> events, TimePoint now) const;
  bool is_reclosable(FeederId feeder, TimePoint now) const;

  const BreakerBank& breakers_;
  const DefaultCommon& settings_;
  const DefaultSubstation& substation_;
  TimePoint default_time_ = TimePoint::max();
  /// The recent ones, oldest first.
  std::deque<Measurement> measurements_;
  /// The time of the last measurement that was no higher than the one before.
  Duration rising_since_{};
  /// Indexed as BreakerBank::get_feeders. At 1, any feeder closes.
  std::vector<double> integrals_;
  Duration alarm_ends_at_ = Duration::min();
};

}  // namespace ras
