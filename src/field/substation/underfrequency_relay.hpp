#pragma once

#include "config/node_config.hpp"
#include "field/substation/frequency_scan.hpp"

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
/// One scan of a slow meter can cross several stages, and a wrong one cannot be told from a fall.
/// So without a waiver, such a meter picks up only a stage that it crosses by a small step.
class UnderfrequencyRelay {
 public:
  explicit UnderfrequencyRelay(std::span<const FeederConfig> feeders);

  void observe(const PointSample& frequency, Duration now);
  /// Returns the feeders whose stage has timed out, once for each excursion.
  std::vector<FeederId> take_due_feeders(Duration now);
  /// The feeder's breaker has not opened, so its stage may operate again in this excursion.
  void rearm_stage(FeederId feeder);
  /// Discards every pickup. The stages pick up in turn from the next measurement, as at a start.
  void reset_stages();
  /// When the feeder's stage will operate, if it has picked up and the frequency stays low.
  std::optional<Duration> find_trip_time(FeederId feeder) const;
  std::optional<Duration> find_deadline() const;
  const FrequencyScan& get_scan() const { return scan_; }
  /// Whether the scan is slow, and the substation or one of its stages has no waiver.
  bool lacks_waiver() const;
  bool has_failed_transducer() const { return has_failed_transducer_; }

 private:
  struct Element {
    FeederId feeder = 0;
    UnderfrequencyStage stage;
    bool allows_slow_scan = false;
    std::optional<Duration> below_since;
    std::optional<Duration> due_at;
    bool has_operated = false;
    /// A rise is measured from the lowest sample until the timer first restarts, and then from the
    /// last restart. So noise on a frequency that is not recovering cannot block the stage.
    float reference_hz = 0;
    bool has_restarted = false;
    /// Set by an implausible step, until the next measurement.
    Duration blocked_until = Duration::min();
  };

  std::vector<Element> elements_;
  float first_stage_hz_ = 0;
  bool has_waiver_ = false;
  PointSample previous_{.is_valid = false};
  FrequencyScan scan_;
  /// Since when the frequency has been below the first stage.
  std::optional<Duration> crossed_at_;
  bool has_failed_transducer_ = false;
};

}  // namespace ras
