#include "controller/ledger_reconciler.hpp"

namespace ras {
namespace {

/// Confirmations that were only delayed or lost once have been committed by then.
constexpr Duration inference_delay = 1500ms;
/// No trip command outlives this time, so a breaker that is closed later is not about to open.
constexpr Duration command_life = 2s;

}  // namespace

void LedgerReconciler::advance(TimePoint now) {
  if (!context_.consensus.is_ready_leader || !scans_.try_acquire(now)) {
    return;
  }
  RecordTrips inferred;
  RecordClosedFeeders closed;
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (!entry.is_shed()) {
      continue;
    }
    if (context_.is_shown_closed(feeder, entry.opened_at + command_life)) {
      closed.closed_at[feeder] = std::min(now, context_.get_feeder_point(feeder).position_at);
    } else if (entry.expected_trip && entry.expected_trip->event &&
               now >= entry.opened_at + inference_delay &&
               context_.is_shown_open(feeder, entry.opened_at) &&
               context_.get_history().find_event(*entry.expected_trip->event)) {
      inferred.trips.push_back({*entry.expected_trip, true});
    }
  }
  if (!inferred.trips.empty()) {
    context_.outbox.proposals.emplace_back(std::move(inferred));
  }
  if (!closed.closed_at.empty()) {
    context_.outbox.proposals.emplace_back(std::move(closed));
  }
}

}  // namespace ras
