#include "controller/ledger_reconciler.hpp"

namespace ras {
namespace {

/// Confirmations that were only delayed or lost once have been committed by then.
constexpr Duration inference_delay = 1500ms;
/// No trip command outlives this time, so a breaker that is closed later is not about to open.
constexpr Duration command_life = 2s;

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
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (entry.is_shed() && entry.expected_trip && entry.expected_trip->event &&
        now >= entry.opened_at + inference_delay && !closed_.closed_at.contains(feeder) &&
        context_.is_shown_open(feeder, entry.opened_at) &&
        context_.get_history().find_event(*entry.expected_trip->event)) {
      trips.push_back({*entry.expected_trip, true});
    }
  }
  return trips;
}

}  // namespace ras
