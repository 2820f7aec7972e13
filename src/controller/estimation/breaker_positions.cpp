#include "controller/estimation/breaker_positions.hpp"

#include <cmath>

#include "controller/estimation/substation_inflows.hpp"

namespace ras {

std::array<PointId, 2> get_element_bays(const GridModel& model, PointId point) {
  if (point.kind == PointKind::contingency) {
    const Contingency& contingency = model.contingencies[point.index];
    const bool is_line = contingency.kind == ContingencyKind::line;
    point = {is_line ? PointKind::branch_from : PointKind::generator, contingency.element};
  }
  if (point.kind == PointKind::branch_from || point.kind == PointKind::branch_to) {
    return {PointId{PointKind::branch_from, point.index}, {PointKind::branch_to, point.index}};
  }
  return {point, point};
}

float BreakerPositions::get_last_load_mw(ActuatorId actuator) const {
  const PointRecord& point = get_point(actuator);
  return point.is_closed && (point.value != 0 || !point.fault)
             ? point.value
             : point.value_before_opening.value_or(0);
}

float BreakerPositions::screen_recorded_mw(ActuatorId actuator, float recorded_mw) const {
  const PointRecord* const point = telemetry_.find_point(ras::get_point(actuator));
  const double max_multiple =
      actuator.is_unit() ? parameters_.max_capacity_multiple : parameters_.max_nominal_multiple;
  if (point == nullptr || std::abs(recorded_mw) <= max_multiple * point->scale) {
    return recorded_mw;
  }
  if (const float load_mw = get_last_load_mw(actuator); load_mw != 0) {
    return load_mw;
  }
  const GridModel& model = telemetry_.get_model();
  return float(actuator.is_unit() ? model.generators[actuator.index].output_mw
                                  : model.feeders[actuator.index].load_mw);
}

TimePoint BreakerPositions::get_last_closed_time(ActuatorId actuator, TimePoint now) const {
  const PointRecord& point = get_point(actuator);
  return std::min(point.is_closed ? now : point.reclosed_at, point.closed_at);
}

bool BreakerPositions::was_closed_since(ActuatorId actuator, TimePoint since) const {
  const PointRecord& point = get_point(actuator);
  return is_shown_closed(actuator, since) || std::min(point.reclosed_at, point.closed_at) >= since;
}

bool BreakerPositions::has_opened_since(ActuatorId actuator, TimePoint since) const {
  return has_point_opened_since(get_point(actuator), since);
}

bool BreakerPositions::has_interrupted_load_since(ActuatorId actuator, TimePoint since) const {
  const PointRecord& point = get_point(actuator);
  return (point.opened_at >= since || is_shown_open(actuator, since)) &&
         std::abs(point.open_value) <= EstimatorParameters::max_idle_share * point.scale;
}

std::vector<FeederId> BreakerPositions::find_false_contacts(std::vector<FeederId> feeders) const {
  std::map<SubstationId, double> readings_mw;
  TimePoint min_value_time{};
  std::erase_if(feeders, [&](FeederId feeder) {
    const PointRecord& point = get_point(feeder);
    const TimePoint settled_at = point.opened_at + parameters_.max_meter_lag;
    const bool reads_load =
        !point.is_closed && point.value_before_opening &&
        point.open_value > EstimatorParameters::max_idle_share * point.scale &&
        point.open_value >= parameters_.min_remaining_share * *point.value_before_opening &&
        point.open_value_changed_at > settled_at;
    if (reads_load) {
      readings_mw[point.substation] += point.open_value;
      min_value_time = std::max(min_value_time, settled_at);
    }
    return !reads_load;
  });
  if (feeders.empty()) {
    return feeders;
  }
  const std::vector<SubstationSum> sums = sum_inflows(telemetry_, min_value_time);
  std::erase_if(feeders, [&](FeederId feeder) {
    const SubstationId id = get_point(feeder).substation;
    return !sums[id].is_complete ||
           sums[id].net_inflow_mw < parameters_.min_inflow_share * readings_mw[id];
  });
  return feeders;
}

}  // namespace ras
