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

#include <cmath>
#include <set>

#include "controller/types/context.hpp"

namespace ras {

/// The MW of every point, indexed by PointKind up to branch_to. NaN where there is no value.
struct GridReadings {
  TimePoint taken_at{};
  std::array<std::vector<float>, 4> mw;

  float get_mw(PointId point) const {
    return mw[static_cast<std::size_t>(point.kind)][point.index];
  }
};

GridReadings take_readings(const TelemetryStore& telemetry, TimePoint measured_since,
                           TimePoint now);
/// The median relative change of the feeders that carried load both times.
double estimate_load_drift(const GridReadings& before, const GridReadings& after);

struct ReadingComparison {
  const GridReadings& before;
  GridReadings after;
  /// Those lost or commanded before or in the episode, and whether each is known to be out.
  std::map<std::uint32_t, bool> lost_generators;
  double load_drift = 0;
  double pickup_mw_per_participation = 0;
  /// The fraction by which a swing between the generators can have moved any flow; 0 without one.
  double swing_share = 0;

  /// NaN unless the point was measured both times.
  double get_change_mw(PointId point) const { return after.get_mw(point) - before.get_mw(point); }

  double get_baseline_mw(PointId point, double nominal_mw) const {
    return std::isnan(before.get_mw(point)) ? nominal_mw : before.get_mw(point);
  }

  /// Sets load_drift, pickup_mw_per_participation and swing_share.
  void estimate_trends(const GridModel& model);
};

struct AreaBalance {
  std::set<SubstationId> substations;
  /// The unmeasured ones, in ascending order.
  std::vector<FeederId> feeders;
  bool has_measured_tie = false;
  /// Of the oldest reading of a tie.
  TimePoint measured_at = no_deadline;
  /// The load that has gone, beyond what the area's own telemetry shows.
  double unexplained_shed_mw = 0;
  double unmeasured_load_mw = 0;
  double unmeasured_pickup_mw = 0;
  /// The sum of the magnitudes of the flows across its border.
  double border_flow_mw = 0;
};

class AreaBalancer {
 public:
  using Context = ContextOf<uses::State, uses::Estimator, uses::Telemetry>;

  explicit AreaBalancer(const Context& context);

  /// The balance of the smallest area around the substation whose border is measured.
  AreaBalance measure_area(SubstationId start, const ReadingComparison& comparison) const;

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

  void measure_equipment(const Equipment& equipment, const ReadingComparison& comparison,
                         AreaBalance& area) const;

  Context context_;
  /// Indexed by SubstationId.
  std::vector<Equipment> equipment_;
};

}  // namespace ras
