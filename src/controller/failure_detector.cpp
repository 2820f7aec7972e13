#include "controller/failure_detector.hpp"

#include "controller/makeup_need.hpp"
#include "protocol/timing.hpp"

namespace ras {
namespace {

/// Every feeder is measured once a second, so one without a position after this time has failed.
constexpr Duration position_timeout = 1500ms;
/// That second, the delay of the WAN, and a verdict's second check.
constexpr Duration full_measurement_time = 1200ms;
/// With more suspects than this for each known failure, the infeed matters more than the failures.
constexpr std::size_t min_suspects_per_failure = 3;

/// Whether the command has failed for good. A confirmed failure may only mean that the station LAN
/// is slow, so it counts once a measurement agrees, on which the substation also withdraws the
/// command.
bool is_failure_measured(const ControllerContext& context, const TripRecord& trip) {
  return trip.outcome == TripOutcome::breaker_failed &&
         context.is_shown_closed(trip.feeder, trip.commanded_at + FailureDetector::opening_time);
}

/// The time from which the order moves no breaker: its expiry, unless every feeder has opened or
/// failed.
TimePoint get_completion_time(const ControllerContext& context, const TripOrder& order,
                              const std::map<FeederId, StoredTrip>& trips) {
  TimePoint completed_at = order.issued_at;
  for (const FeederId feeder : order.feeders) {
    const auto stored = trips.find(feeder);
    if (stored == trips.end() || stored->second.is_inferred) {
      return order.expires_at;
    }
    const TripRecord& trip = stored->second.trip;
    if (trip.outcome != TripOutcome::tripped && !is_failure_measured(context, trip)) {
      return order.expires_at;
    }
    completed_at = std::max(completed_at, trip.commanded_at + FailureDetector::opening_time);
  }
  return std::min(completed_at, order.expires_at);
}

}  // namespace

FailedTargets FailureDetector::find_failed_targets(std::span<const EventPointer> episode,
                                                   const EpisodeSummary& summary, TimePoint now) {
  const TimePoint expired_at = summary.events.back().detected_at + timing::event_life;
  const std::vector<FeederId> unresolved = list_unresolved_targets(context_, summary);
  if (unresolved.empty()) {
    return {};
  }
  const auto trips = collect_episode_trips(episode);
  // Flows are comparable only if all were measured after the last breaker has moved, whether
  // the scheme moved it or not.
  TimePoint settled_at = std::max(expired_at, context_.telemetry.get_last_switching_time());
  std::map<FeederId, TimePoint> order_expiries;
  for (const TripOrder& order : context_.state.get_orders().trips) {
    settled_at = std::max(settled_at, get_completion_time(context_, order, trips));
    for (const FeederId feeder : order.feeders) {
      order_expiries[feeder] = order.expires_at;
    }
  }
  FailedTargets failed;
  std::vector<FeederId> suspects;
  for (const FeederId feeder : unresolved) {
    const auto order = order_expiries.find(feeder);
    const TimePoint deadline =
        order == order_expiries.end() ? expired_at : std::max(expired_at, order->second);
    const auto stored = trips.find(feeder);
    if ((stored != trips.end() && is_failure_measured(context_, stored->second.trip)) ||
        context_.is_shown_closed(feeder, deadline + opening_time)) {
      failed.feeders.push_back(feeder);
    } else if (context_.is_unmeasured(context_.model.get_feeder_substation(feeder), now) ||
               now >= deadline + position_timeout) {
      suspects.push_back(feeder);
    }
  }
  if (suspects.empty()) {
    return failed;
  }
  if (now >= settled_at) {
    const FailedTargets verdict =
        infeed_meter_.find_connected_feeders(suspects, episode, settled_at, now);
    const FailedTargets confirmed = confirm_infeed_verdict(verdict, now);
    // An order now would void the flows before the verdict's second check, and measuring them all
    // again takes a second. So the other failures wait for that one check.
    if (!verdict.feeders.empty() && confirmed.feeders.empty() && deferrals_.try_acquire(now)) {
      return {};
    }
    failed.add(confirmed);
  }
  // For the same reason, a few failures beside many suspects wait until every point has been
  // measured, once for each event.
  const EventId& latest_event = summary.events.back().id;
  if (now >= settled_at + full_measurement_time) {
    fully_measured_event_ = latest_event;
  }
  const bool is_minor = min_suspects_per_failure * failed.feeders.size() < suspects.size();
  return is_minor && fully_measured_event_ != latest_event ? FailedTargets{} : failed;
}

// A flow that was measured after a switching can arrive before the breaker's position does. By the
// next check the position has arrived too, and the flows from before it are no longer used.
FailedTargets FailureDetector::confirm_infeed_verdict(FailedTargets verdict, TimePoint now) {
  const bool is_consecutive = now < std::exchange(previous_verdict_at_, now) + 2 * check_interval;
  const FailedTargets previous = std::exchange(previous_verdict_, verdict);
  verdict.intersect(is_consecutive ? previous : FailedTargets{});
  return verdict;
}

}  // namespace ras
