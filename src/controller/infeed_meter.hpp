#pragma once

// Evidence of how much load a silent part of the grid has shed.
//
// The power into a set of substations, measured at the far ends of its branches, is the set's
// load minus its generation. So, between a baseline before the episode and now:
//
//     shed = load drift - change of infeed - change of generation
//
// Load drift and generator pick-up inside the set are not measured. They are taken from the rest
// of the grid: the median relative change of its feeders, and the median pick-up per unit of
// participation of its generators.

#include <deque>

#include "controller/context.hpp"
#include "history/feeder_set.hpp"

namespace ras {

/// Targets that have not opened, each list in ascending order.
struct FailedTargets {
  std::vector<FeederId> feeders;
  /// Those of feeders that only stand for the load that is left in a partly shed area.
  std::vector<FeederId> presumed_feeders;

  void add(const FailedTargets& other) {
    feeders = unite_feeders(feeders, other.feeders);
    presumed_feeders = unite_feeders(presumed_feeders, other.presumed_feeders);
  }
  /// Keeps the feeders that are also in other. One that either presumes is presumed.
  void intersect(const FailedTargets& other) {
    feeders = intersect_feeders(feeders, other.feeders);
    presumed_feeders =
        intersect_feeders(feeders, unite_feeders(presumed_feeders, other.presumed_feeders));
  }
};

class InfeedMeter {
 public:
  explicit InfeedMeter(const ControllerContext& context);

  /// Keeps a few seconds of baselines.
  void advance(TimePoint now);

  /// Among the suspects, targets of unknown state, returns those whose load is shown to be still
  /// connected. If only part of a silent area's load is, it returns feeders
  /// that add up to no more than that part. Only measurements from settled_at on are used.
  FailedTargets find_connected_feeders(std::span<const FeederId> suspects,
                                       std::span<const EventPointer> episode, TimePoint settled_at,
                                       TimePoint now);

  /// The MW of every point, indexed by PointKind up to branch_to. NaN where there is no value.
  struct Readings {
    TimePoint taken_at{};
    std::array<std::vector<float>, 4> mw;

    float get_mw(PointId point) const {
      return mw[static_cast<std::size_t>(point.kind)][point.index];
    }
  };

 private:
  struct Tie {
    SubstationId far_substation = 0;
    PointId far_end;
  };

  struct Equipment {
    std::vector<Tie> ties;
    std::vector<FeederId> feeders;
    std::vector<std::uint32_t> generators;
  };

  struct Comparison;
  struct Area;

  Readings take_readings(TimePoint measured_since, TimePoint now) const;
  /// Whether a feeder may have been closed since the time. Its load would hide a shed.
  bool has_reclose_since(TimePoint time) const;
  Area measure_area(SubstationId start, const Comparison& comparison) const;
  void measure_equipment(const Equipment& equipment, const Comparison& comparison,
                         Area& area) const;

  const ControllerContext& context_;
  /// Indexed by SubstationId.
  std::vector<Equipment> equipment_;
  std::deque<Readings> baselines_;
  /// The load that each area's unmeasured feeders are proven to have shed, in measurements from
  /// proven_since_ on. Until the next switching, a fall of it can only be a rise of other load. An
  /// area shrinks as samples arrive, and the proof says nothing about a subset of its feeders.
  std::map<std::vector<FeederId>, double> proven_shed_mw_;
  TimePoint proven_since_{};
  RateLimit sampling_{500ms};
};

}  // namespace ras
