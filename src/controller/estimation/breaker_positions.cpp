#include "controller/estimation/breaker_positions.hpp"

#include <cmath>

#include "arming/estimation/cross_checks.hpp"
#include "controller/estimation/substation_inflows.hpp"

namespace ras {
namespace {

/// Whether the bay has kept the point's element out of service during the point's latest switching,
/// as in a breaker test.
bool is_isolated_by(const PointRecord& point, const PointRecord& bay) {
  const TimePoint switched_at = std::max(point.opened_at, point.reclosed_at);
  if (bay.is_closed || bay.fault || bay.opened_at + timing::settling_time >= switched_at) {
    return false;
  }
  // If the element has returned, the bay's new position can arrive after the point's.
  return !point.is_closed || (!is_carrying_power(bay, point.value) &&
                              bay.received_at > switched_at + timing::arrival_bound);
}

}  // namespace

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

float BreakerPositions::get_last_load_mw(FeederId feeder) const {
  const PointRecord& point = get_point(feeder);
  return point.is_closed && (point.value != 0 || !point.fault)
             ? point.value
             : point.value_before_opening.value_or(0);
}

TimePoint BreakerPositions::get_last_closed_time(FeederId feeder, TimePoint now) const {
  const PointRecord& point = get_point(feeder);
  return std::min(point.is_closed ? now : point.reclosed_at, point.closed_at);
}

bool BreakerPositions::was_closed_since(FeederId feeder, TimePoint since) const {
  const PointRecord& point = get_point(feeder);
  return is_shown_closed(feeder, since) || std::min(point.reclosed_at, point.closed_at) >= since;
}

bool BreakerPositions::has_opened_since(FeederId feeder, TimePoint since) const {
  return has_point_opened_since(get_point(feeder), since);
}

bool BreakerPositions::has_interrupted_load_since(FeederId feeder, TimePoint since) const {
  const PointRecord& point = get_point(feeder);
  return (point.opened_at >= since || is_shown_open(feeder, since)) &&
         std::abs(point.open_value) <= EstimatorParameters::max_idle_share * point.scale;
}

bool BreakerPositions::is_reclosed_on_overfrequency(FeederId feeder, TimePoint since,
                                                    Duration window) const {
  const PointRecord& point = get_point(feeder);
  // A second opening has overwritten the time of the first.
  const TimePoint opened_at = point.is_closed ? point.opened_at : since;
  if (point.reclosed_at <= since || point.reclosed_at - opened_at > window) {
    return false;
  }
  const auto& alarm_times = telemetry_.get_reclose_alarm_times();
  const auto alarm = alarm_times.find(point.substation);
  return alarm != alarm_times.end() && alarm->second > since;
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

bool BreakerPositions::has_unsettled_reclose(TimePoint now) const {
  // A contact that chatters must not block the make-up.
  const Duration min_open_time = 2 * timing::settling_time;
  for (FeederId feeder = 0; feeder < telemetry_.get_model().feeders.size(); ++feeder) {
    const PointRecord& point = get_point(feeder);
    if (point.reclosed_at > point.opened_at + min_open_time &&
        std::chrono::abs(now - point.reclosed_at) < timing::settling_time) {
      return true;
    }
  }
  return false;
}

bool BreakerPositions::are_flows_settled(TimePoint now) const {
  const TimePoint since = now - timing::telemetry_period - timing::settling_time;
  if (telemetry_.get_last_switching_time() < since) {
    return true;
  }
  for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                               PointKind::branch_to, PointKind::contingency}) {
    for (PointId id{kind, 0}; const PointRecord* const point = telemetry_.find_point(id);
         ++id.index) {
      if (std::max(point->opened_at, point->reclosed_at) >= since &&
          std::ranges::none_of(get_element_bays(telemetry_.get_model(), id), [&](PointId bay) {
            return is_isolated_by(*point, *telemetry_.find_point(bay));
          })) {
        return false;
      }
    }
  }
  return true;
}

}  // namespace ras
