#pragma once

#include "controller/estimation/estimator_parameters.hpp"

namespace ras {

/// What the telemetry alone shows of the actuators' breakers, with no cause.
class BreakerPositions {
 public:
  BreakerPositions(const EstimatorParameters& parameters, const TelemetryStore& telemetry)
      : parameters_(parameters), telemetry_(telemetry) {}

  /// The latest valid position, of any age; closed if there is none.
  bool is_closed(ActuatorId actuator) const { return get_point(actuator).is_closed; }
  /// The latest screened load; 0 while the breaker is open.
  float get_load_mw(ActuatorId actuator) const { return get_point(actuator).value; }
  /// Whether the latest sample has passed the screening. A meter can lag a reclose.
  bool is_load_valid(ActuatorId actuator) const { return !get_point(actuator).fault; }
  /// The load, or that from before the latest opening while the breaker is open or the meter lags
  /// its reclose; 0 if that was not measured.
  float get_last_load_mw(ActuatorId actuator) const;
  /// A substation records its meter's reading unscreened. Returns recorded_mw if the feeder or the
  /// unit can carry that, and otherwise get_last_load_mw or, failing that, the nominal power.
  float screen_recorded_mw(ActuatorId actuator, float recorded_mw) const;
  /// Whether it is closed and does not export, so that its trip would remove load.
  bool is_connected_load(ActuatorId actuator) const {
    return is_closed(actuator) && get_load_mw(actuator) >= 0;
  }
  /// When the latest opening or closing was received; the epoch if none was.
  TimePoint get_opening_time(ActuatorId actuator) const { return get_point(actuator).opened_at; }
  TimePoint get_reclose_time(ActuatorId actuator) const { return get_point(actuator).reclosed_at; }
  /// When the latest valid position was measured.
  TimePoint get_position_time(ActuatorId actuator) const { return get_point(actuator).position_at; }
  /// The latest time at which the breaker is known to have been closed.
  TimePoint get_last_closed_time(ActuatorId actuator, TimePoint now) const;

  /// Whether a sample that was measured at or after the time shows that position.
  bool is_shown_open(ActuatorId actuator, TimePoint since) const {
    return !is_closed(actuator) && is_measured_since(actuator, since);
  }
  bool is_shown_closed(ActuatorId actuator, TimePoint since) const {
    return is_closed(actuator) && is_measured_since(actuator, since);
  }
  /// Whether the breaker has been closed at or after the time, however briefly.
  bool was_closed_since(ActuatorId actuator, TimePoint since) const;
  bool has_opened_since(ActuatorId actuator, TimePoint since) const;
  /// Whether it has been open at or after the time, with no load on its meter.
  bool has_interrupted_load_since(ActuatorId actuator, TimePoint since) const;

  /// Those of feeders, in their order, whose contact reads open while they carry their load. A
  /// meter can lag or average, so the flows into its substation must show the load too.
  std::vector<FeederId> find_false_contacts(std::vector<FeederId> feeders) const;

 private:
  const PointRecord& get_point(ActuatorId actuator) const {
    return *telemetry_.find_point(ras::get_point(actuator));
  }
  bool is_measured_since(ActuatorId actuator, TimePoint since) const {
    const PointRecord& point = get_point(actuator);
    return point.position_at >= since && point.received_at >= since;
  }

  const EstimatorParameters& parameters_;
  const TelemetryStore& telemetry_;
};

/// The points that report the breakers of the point's element: both ends of a line, or else one
/// point twice.
std::array<PointId, 2> get_element_bays(const GridModel& model, PointId point);

/// Allows for the difference between this controller's clock and the one that gave the time.
inline bool has_point_opened_since(const PointRecord& point, TimePoint since) {
  return point.opened_at >= since - timing::trip_deadline;
}

}  // namespace ras
