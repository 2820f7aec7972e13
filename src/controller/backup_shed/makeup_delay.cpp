#include "controller/backup_shed/makeup_delay.hpp"

#include "controller/estimation/state_estimator.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {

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
    return demand.action || context.estimator.breakers.is_closed(feeder);
  });
  if (feeders.empty()) {
    return feeders;
  }
  const std::vector<TimePoint> loss_times = registry.list_uncommitted_loss_times();
  std::erase_if(feeders, [&](FeederId feeder) {
    const TimePoint opened_at = context.estimator.breakers.get_opening_time(feeder);
    return std::ranges::none_of(loss_times, [&](TimePoint lost_at) {
      return lost_at >= demand.table->image.id.snapshot_time && lost_at <= opened_at &&
             opened_at < lost_at + timing::settling_time;
    });
  });
  return feeders;
}

}  // namespace ras
