#include "controller/tracking/ledger_reconciler.hpp"

#include <ranges>

#include "controller/estimation/state_estimator.hpp"
#include "controller/tracking/tracking_parameters.hpp"
#include "scheme/protocol/event_time.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {}  // namespace

void LedgerReconciler::advance(TimePoint now) {
  if (!scans_.try_acquire(now)) {
    return;
  }
  update_closed_feeders(now);
  if (!context_.consensus.is_ready_leader) {
    return;
  }
  RecordClosedFeeders corrections = closed_;
  for (const NodeHealth& substation : field_monitor_.get_health().substations) {
    for (const BreakerOpening& opening : substation.heartbeat.openings) {
      if (!substation.is_silent && opening.feeder < context_.get_model().feeders.size() &&
          !context_.get_model().feeders[opening.feeder].is_retired &&
          context_.get_model().get_feeder_substation(opening.feeder) == substation.node.index) {
        add_reported_opening(opening, now, corrections);
      }
    }
  }
  if (!corrections.closed_at.empty() || !corrections.opened_at.empty() ||
      !corrections.unproven_feeders.empty()) {
    context_.outbox.proposals.emplace_back(std::move(corrections));
  }
  if (RecordTrips records = collect_unstored_targets(now);
      !records.open_targets.empty() || !records.open_units.empty()) {
    context_.outbox.proposals.emplace_back(std::move(records));
  }
}

RecordTrips LedgerReconciler::collect_unstored_targets(TimePoint now) const {
  RecordTrips unstored;
  for (const auto& [id, tracked] : tracker_.get_views()) {
    const EventPointer event = context_.get_history().find_event(id);
    if (!event || id.is_test ||
        now < event->record.detected_at + TrackingParameters::confirmation_delay) {
      continue;
    }
    for (const auto& [actuator, progress] : tracked->targets) {
      const auto records = std::ranges::equal_range(
          actuator.is_unit() ? event->unit_trips : event->trips, actuator, {},
          [](const StoredTrip& stored) { return stored.trip.actuator; });
      if (progress.status != TargetStatus::tripped ||
          std::ranges::any_of(records, [](const StoredTrip& stored) {
            return stored.trip.outcome == TripOutcome::tripped;
          })) {
        continue;
      }
      if (actuator.is_feeder() &&
          !std::ranges::binary_search(event->open_targets, actuator.get_feeder())) {
        unstored.open_targets[id].push_back(actuator.get_feeder());
      } else if (actuator.is_unit() &&
                 !std::ranges::binary_search(event->open_units, actuator.get_unit())) {
        unstored.open_units[id].push_back(actuator.get_unit());
      }
    }
  }
  return unstored;
}

void LedgerReconciler::add_reported_opening(const BreakerOpening& opening, TimePoint now,
                                            RecordClosedFeeders& corrections) const {
  const FeederId feeder = opening.feeder;
  const auto& entries = context_.state.get_ledger().get_entries();
  const ShedLedger::Entry entry =
      entries.contains(feeder) ? entries.at(feeder) : ShedLedger::Entry{};
  if (opening.known_at > now + max_dating_error || corrections.closed_at.contains(feeder)) {
    return;
  }
  // A confirmed trip found the breaker closed, so an earlier opening is from an outdated journal.
  const bool is_outdated = opening.opened_at < entry.opened_at &&
                           (opening.id != no_opening_id ? !entry.expected_trip : entry.is_proven());
  if (opening.cause == OpeningCause::local && entry.is_shed() && !is_outdated &&
      opening.known_at > entry.opened_at + timing::event_life) {
    corrections.closed_at[feeder] = opening.known_at;
    return;
  }
  // No table may count on a close that has no proof. A substation of an earlier release that has
  // lost its journal reports `local`, and would obey the ledger.
  const bool lacks_proof =
      opening.cause == OpeningCause::unproven || opening.id != no_opening_id
          ? opening.known_at > entry.opened_at
          : opening.cause == OpeningCause::local && opening.opened_at > entry.opened_at;
  // An operator can confirm only what the ledger has.
  const bool is_unlisted = opening.cause == OpeningCause::unproven && opening.tripped_load_mw &&
                           !entry.is_shed() && opening.opened_at > entry.closed_at &&
                           now >= opening.opened_at + TrackingParameters::confirmation_delay &&
                           context_.estimator.breakers.is_shown_open(feeder, opening.opened_at) &&
                           !context_.estimator.breakers.was_closed_since(feeder, opening.opened_at);
  if (is_unlisted) {
    corrections.opened_at[feeder] = opening.opened_at;
  }
  if (is_unlisted || (lacks_proof && entry.is_proven())) {
    corrections.unproven_feeders.push_back(feeder);
  }
  // The ledger lacks an acknowledged trip after a restore from backup.
  const bool is_missing =
      entry.is_proven()
          ? opening.opened_at > entry.opened_at + opening_time_tolerance
          : opening.known_at >= std::max(entry.opened_at, entry.closed_at + opening_time_tolerance);
  if (opening.cause == OpeningCause::trip && is_missing &&
      now >= opening.opened_at + TrackingParameters::confirmation_delay &&
      context_.estimator.breakers.is_shown_open(feeder, opening.opened_at) &&
      !context_.estimator.breakers.was_closed_since(feeder, opening.known_at)) {
    corrections.opened_at[feeder] = opening.opened_at;
  }
}

void LedgerReconciler::update_closed_feeders(TimePoint now) {
  const auto earlier = std::exchange(closed_.closed_at, {});
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (!entry.is_shed()) {
      continue;
    }
    if (context_.estimator.breakers.was_closed_since(
            feeder, entry.opened_at + TrackingParameters::command_life)) {
      closed_.closed_at[feeder] = context_.estimator.breakers.get_last_closed_time(feeder, now);
    } else if (entry.expected_trip &&
               context_.estimator.breakers.is_shown_open(feeder,
                                                         entry.opened_at + timing::event_life) &&
               context_.estimator.breakers.get_opening_time(feeder) <
                   entry.opened_at - timing::event_life) {
      // It was open before it became a target, so no restoration may close it.
      closed_.closed_at[feeder] = entry.opened_at;
    } else if (const auto seen = earlier.find(feeder);
               seen != earlier.end() &&
               seen->second >= entry.opened_at + TrackingParameters::command_life) {
      closed_.closed_at.insert(*seen);
    }
  }
}

}  // namespace ras
