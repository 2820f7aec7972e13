#include "controller/backup_shed/makeup_delay.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras {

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
