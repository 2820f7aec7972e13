#pragma once

#include <deque>

#include "controller/area_balance.hpp"
#include "controller/failed_targets.hpp"

namespace ras {

/// The uncertainty of an unmeasured load, in fractions of it.
struct LoadError {
  double drift = 0;
  /// From a step of the load near the baseline.
  double step = 0;

  double get_total() const { return drift + step; }
};

/// Decides from the balance of each silent area whether its targets have shed.
class InfeedMeter {
 public:
  explicit InfeedMeter(const ControllerContext& context) : context_(context), balancer_(context) {}

  /// Keeps a few seconds of baselines.
  void advance(TimePoint now);

  /// Among the suspects, targets of unknown state, returns those whose load is shown to be still
  /// connected. If only part of a silent area's load is, it returns feeders
  /// that add up to no more than that part. Only measurements from settled_at on are used.
  FailedTargets find_connected_feeders(std::span<const FeederId> suspects,
                                       std::span<const EventPointer> episode, TimePoint settled_at,
                                       TimePoint now);

 private:
  /// The newest baseline from before the time; null if there is none.
  const GridReadings* find_baseline(TimePoint before) const;
  LoadError estimate_load_error(const ReadingComparison& comparison) const;
  /// See ReadingComparison::lost_generators.
  std::map<std::uint32_t, bool> list_lost_generators(const GridReadings& baseline,
                                                     std::span<const EventPointer> episode,
                                                     TimePoint settled_at) const;
  /// Whether a feeder may have been closed since the time. Its load would hide a shed.
  bool has_reclose_since(TimePoint time, TimePoint episode_start) const;

  const ControllerContext& context_;
  const AreaBalancer balancer_;
  std::deque<GridReadings> baselines_;
  /// The load that each area's unmeasured feeders are proven to have shed, in measurements from
  /// proven_since_ on. Until the next switching, a fall of it can only be a rise of other load. An
  /// area shrinks as samples arrive, and the proof says nothing about a subset of its feeders.
  std::map<std::vector<FeederId>, double> proven_shed_mw_;
  TimePoint proven_since_{};
  RateLimit sampling_{500ms};
};

}  // namespace ras
