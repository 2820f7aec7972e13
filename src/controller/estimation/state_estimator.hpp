#pragma once

// The controller's one interpretation of the field: what is open, why, and how many MW that has
// removed; whether an element is in service; and whether a node is silent.
//
// Invariant: an answer is a function of the screened telemetry, the replicated state, the
// substations' trip records and the time. It is computed when it is asked for, so a sample costs
// nothing here, a new leader needs no handover, and two readers cannot disagree. A reader that must
// not shed too much uses an upper bound, and one that must not claim too much a lower bound.

#include "controller/estimation/element_estimator.hpp"
#include "controller/estimation/opening_estimator.hpp"

namespace ras {

struct StateEstimator {
  /// Both must outlive the estimator, which follows their changes of the grid model.
  StateEstimator(const TelemetryStore& telemetry, const ReplicatedState& state)
      : nodes(parameters, telemetry),
        breakers(parameters, telemetry),
        elements(parameters, telemetry, state.get_history()),
        openings(parameters, telemetry, state, nodes, breakers),
        telemetry_(telemetry),
        state_(state) {}
  StateEstimator(const StateEstimator&) = delete;
  StateEstimator& operator=(const StateEstimator&) = delete;

  /// The screened telemetry, with what the openings add to it: the load of each shed feeder, the
  /// false contacts, the failed breakers, and the commanded feeders that may be open and so cannot
  /// be shed, and the units that have tripped.
  GridSnapshot take_snapshot(TimePoint now) const;
  /// Opens the feeders whose trips are confirmed and whose telemetry is from before that. Their
  /// load would show an overload that the trips have relieved.
  void apply_confirmed_trips(GridSnapshot& snapshot) const;
  /// After an outage, a substation's other points can report before the feeder's.
  bool has_current_position(FeederId feeder, TimePoint now) const;

  const EstimatorParameters parameters;
  NodeLiveness nodes;
  const BreakerPositions breakers;
  const ElementEstimator elements;
  OpeningEstimator openings;

 private:
  /// Opens the units whose trip only a record shows, and marks those that cannot be commanded.
  void apply_unit_states(GridSnapshot& snapshot) const;
  const TelemetryStore& telemetry_;
  const ReplicatedState& state_;
};

/// Opens a unit that the snapshot shows closed, as a loss of supply at the time. One that it shows
/// open is in its recent_imbalances already. Returns the output that this removes.
double apply_unit_trip(UnitId unit, TimePoint tripped_at, GridSnapshot& snapshot);

}  // namespace ras
