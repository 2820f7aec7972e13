#pragma once

// Measures how far each zone's load moves within the life of a table. It follows a chained index of
// each zone, so that a feeder that opens, closes or loses its telemetry is no change of load.

#include <deque>

#include "arming/estimation/telemetry_store.hpp"

namespace ras {

/// The norm of the changes of load that a branch margin covers, each in units of its drift.
/// Any six zones at their extremes at once. For independent sinusoids, this is at least 3.5
/// standard deviations, or else the largest sum that they can reach.
inline constexpr float max_change_norm = 2.5F;

class DriftMeter {
 public:
  /// The model must outlive the meter.
  explicit DriftMeter(const GridModel& model) : model_(&model) {}
  void adopt_model(const GridModel& successor);

  /// Adds a sample of the feeders if sample_period has passed since the last.
  void sample_telemetry(const TelemetryStore& telemetry, TimePoint now);
  /// feeder_mw has an element for each feeder: 0 if it is open or not measured. So has
  /// is_picking_up, unless it is empty: whether the load may still be returning after a reclose.
  void add_sample(std::vector<float> feeder_mw, TimePoint time,
                  const std::vector<bool>& is_picking_up = {});

  /// By zone: the fraction by which its load can change within timing::table_life, judging by the
  /// last minute. Empty until there are two samples.
  /// While the history is shorter than a table's life, they are at least earlier_drifts.
  std::vector<float> compute_zone_drifts(std::span<const float> earlier_drifts = {}) const;

 private:
  struct Interval {
    TimePoint start{};
    /// By zone: the relative change of the feeders that are measured at both ends.
    std::vector<float> changes;
    /// The part of changes that is pick-up after a reclose. It does not recur once it has ended.
    std::vector<float> pickup_changes;
    /// By zone, from 0 to 1: how much its change counts towards the drift of the other zones.
    std::vector<float> weights;
  };

  /// By interval, without steps and past pick-ups.
  std::vector<float> list_zone_changes(ZoneId zone) const;
  float compute_drift(std::span<const float> changes) const;

  const GridModel* model_;
  std::vector<float> feeder_mw_;
  TimePoint sampled_at_{};
  /// Consecutive, and the last one ends at sampled_at_.
  std::deque<Interval> intervals_;
};

}  // namespace ras
