#include "controller/tracking/loop_action_summary.hpp"

#include "controller/state/feeder_set.hpp"

namespace ras {

std::map<FeederId, TripRecord> collect_action_trips(const History& history,
                                                    const LoopAction& action) {
  const TripOrder& order = action.order;
  const std::vector<TripRecord>& stored = *history.other_trips;
  std::map<FeederId, TripRecord> trips;
  for (auto trip = std::ranges::lower_bound(stored, order.issued_at - timing::trip_deadline, {},
                                            &TripRecord::commanded_at);
       trip != stored.end() && trip->commanded_at <= order.expires_at; ++trip) {
    if (trip->cause == order.cause &&
        std::ranges::binary_search(order.feeders, trip->actuator.get_feeder()) &&
        (trip->outcome == TripOutcome::tripped || !trips.contains(trip->actuator.get_feeder()))) {
      trips[trip->actuator.get_feeder()] = *trip;
    }
  }
  return trips;
}

std::vector<const LoopAction*> list_replacements(const History& history,
                                                 std::span<const EventPointer> episode) {
  std::vector<const LoopAction*> replacements;
  for (const auto& action : history.loop_actions) {
    if (std::ranges::any_of(episode, [&](const EventPointer& event) {
          return event->record.id == action->order.replaced_event;
        })) {
      replacements.push_back(action.get());
    }
  }
  return replacements;
}

EpisodeSummary summarize_with_replacements(const History& history,
                                           std::span<const EventPointer> episode) {
  EpisodeSummary summary = summarize_episode(episode);
  for (const LoopAction* const action : list_replacements(history, episode)) {
    summary.makeup_feeders = unite_feeders(summary.makeup_feeders, action->order.feeders);
    for (const auto& [feeder, trip] : collect_action_trips(history, *action)) {
      const auto position = std::ranges::lower_bound(summary.tripped_feeders, feeder);
      if (trip.outcome == TripOutcome::breaker_failed) {
        summary.failed_replacements.push_back(feeder);
      } else if (trip.outcome == TripOutcome::tripped &&
                 (position == summary.tripped_feeders.end() || *position != feeder)) {
        summary.tripped_feeders.insert(position, feeder);
        summary.tripped_mw += trip.load_mw;
      }
    }
  }
  return summary;
}

}  // namespace ras
