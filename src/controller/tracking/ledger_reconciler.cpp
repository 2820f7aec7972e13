#include "controller/tracking/ledger_reconciler.hpp"

#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

/// Confirmations that were only delayed or lost once have been committed by then.
constexpr Duration inference_delay = 1500ms;
/// A substation repeats an old confirmation, and the leader commits it, within this time.
constexpr Duration confirmation_delay = 2500ms;
/// No trip command outlives this time, so a breaker that is closed later is not about to open.
constexpr Duration command_life = 2s;

/// Whether the event is stored, and the feeder has not been shown closed after its command.
bool may_have_tripped(const History& history, const TripRecord& trip) {
  const std::vector<EventPointer> episode = history.find_episode(*trip.event);
  return !episode.empty() && std::ranges::none_of(episode, [&](const EventPointer& event) {
    return std::ranges::binary_search(event->excluded_feeders, trip.feeder);
  });
}

}  // namespace

void LedgerReconciler::advance(TimePoint now) {
  if (!scans_.try_acquire(now)) {
    return;
  }
  update_closed_feeders(now);
  if (!context_.consensus.is_ready_leader) {
    return;
  }
  if (std::vector<StoredTrip> trips = infer_trips(now); !trips.empty()) {
    context_.outbox.proposals.emplace_back(RecordTrips{.trips = std::move(trips)});
  }
  if (!closed_.closed_at.empty()) {
    context_.outbox.proposals.emplace_back(closed_);
  }
}

void LedgerReconciler::update_closed_feeders(TimePoint now) {
  const auto earlier = std::exchange(closed_.closed_at, {});
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (!entry.is_shed()) {
      continue;
    }
    if (context_.is_shown_closed(feeder, entry.opened_at + command_life)) {
      closed_.closed_at[feeder] = std::min(now, context_.get_feeder_point(feeder).position_at);
    } else if (entry.expected_trip &&
               context_.is_shown_open(feeder, entry.opened_at + timing::event_life) &&
               context_.get_feeder_point(feeder).opened_at < entry.opened_at - timing::event_life) {
      // It was open before it became a target, so no restoration may close it.
      closed_.closed_at[feeder] = entry.opened_at;
    } else if (const auto seen = earlier.find(feeder);
               seen != earlier.end() && seen->second >= entry.opened_at + command_life) {
      closed_.closed_at.insert(*seen);
    }
  }
}

std::vector<StoredTrip> LedgerReconciler::infer_trips(TimePoint now) const {
  std::vector<StoredTrip> trips;
  // The latest event may have opened an earlier one's target, and its confirmation will say so.
  if (registry_.has_event_within(inference_delay, now)) {
    return trips;
  }
  const auto may_have_other_cause = [&](const TripRecord& trip) {
    // When this controller first saw it open, which says nothing if it had only just started.
    const TimePoint opened_at = context_.get_feeder_point(trip.feeder).opened_at;
    if (opened_at < trip.commanded_at || now < opened_at + confirmation_delay ||
        context_.clock.get_start_time() + timing::telemetry_period > trip.commanded_at) {
      return true;
    }
    // A controller that learned of the event late may have missed other events.
    const TimePoint expired_at = trip.commanded_at + timing::event_life;
    const auto known = registry_.get_events().find(*trip.event);
    return opened_at > expired_at &&
           (registry_.has_event_between(expired_at, opened_at) ||
            (known != registry_.get_events().end() && known->second.heard_at > expired_at));
  };
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (entry.is_shed() && entry.expected_trip && entry.expected_trip->event &&
        now >= entry.opened_at + inference_delay && !closed_.closed_at.contains(feeder) &&
        context_.is_shown_open(feeder, entry.opened_at) &&
        may_have_tripped(context_.get_history(), *entry.expected_trip) &&
        !may_have_other_cause(*entry.expected_trip)) {
      trips.push_back({*entry.expected_trip, true});
    }
  }
  return trips;
}

}  // namespace ras
