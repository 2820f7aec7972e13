#include "controller/backup_shed/makeup_delay.hpp"

#include "arming/estimation/cross_checks.hpp"
#include "scheme/protocol/timing.hpp"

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

/// The points that report the breakers of the point's element.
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

}  // namespace

bool are_flows_settled(const ControllerContext& context, TimePoint now) {
  const TelemetryStore& telemetry = context.telemetry;
  const TimePoint since = now - timing::telemetry_period - timing::settling_time;
  if (telemetry.get_last_switching_time() < since) {
    return true;
  }
  for (const PointKind kind : {PointKind::feeder, PointKind::generator, PointKind::branch_from,
                               PointKind::branch_to, PointKind::contingency}) {
    for (PointId id{kind, 0}; const PointRecord* const point = telemetry.find_point(id);
         ++id.index) {
      if (std::max(point->opened_at, point->reclosed_at) >= since &&
          std::ranges::none_of(get_element_bays(context.model, id), [&](PointId bay) {
            return is_isolated_by(*point, *telemetry.find_point(bay));
          })) {
        return false;
      }
    }
  }
  return true;
}

bool has_unsettled_reclose(const ControllerContext& context, TimePoint now) {
  // A contact that chatters must not block the make-up.
  const Duration min_open_time = 2 * timing::settling_time;
  for (FeederId feeder = 0; feeder < context.model.feeders.size(); ++feeder) {
    const PointRecord& point = context.get_feeder_point(feeder);
    if (point.reclosed_at > point.opened_at + min_open_time &&
        std::chrono::abs(now - point.reclosed_at) < timing::settling_time) {
      return true;
    }
  }
  return false;
}

bool has_live_overtaking_event(const EventRegistry& registry, const ShedDemand& demand,
                               TimePoint now) {
  const auto live_events = registry.get_log().find_events_since(now - timing::event_life);
  return !live_events.empty() &&
         std::ranges::any_of(demand.episode, [&](const EventPointer& event) {
           const auto known = registry.get_events().find(event->record.id);
           return known != registry.get_events().end() &&
                  known->second.heard_at > std::max(event->record.detected_at + timing::event_life,
                                                    live_events.front().detected_at);
         });
}

std::vector<FeederId> list_missed_event_openings(const ControllerContext& context,
                                                 const EventRegistry& registry,
                                                 const ShedDemand& demand,
                                                 std::vector<FeederId> feeders) {
  std::erase_if(feeders, [&](FeederId feeder) {
    return demand.action || context.get_feeder_point(feeder).is_closed;
  });
  if (feeders.empty()) {
    return feeders;
  }
  const std::vector<TimePoint> loss_times = registry.list_uncommitted_loss_times();
  std::erase_if(feeders, [&](FeederId feeder) {
    const TimePoint opened_at = context.get_feeder_point(feeder).opened_at;
    return std::ranges::none_of(loss_times, [&](TimePoint lost_at) {
      return lost_at >= demand.table->image.id.snapshot_time && lost_at <= opened_at &&
             opened_at < lost_at + timing::settling_time;
    });
  });
  return feeders;
}

}  // namespace ras
