#include "controller/tracking/ledger_reconciler.hpp"

#include <ranges>

#include "controller/estimation/state_estimator.hpp"
#include "scheme/protocol/event_time.hpp"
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
  if (outage_checks_.try_acquire(now)) {
    update_outages(now);
  }
  if (!scans_.try_acquire(now)) {
    return;
  }
  update_missed_commands();
  update_closed_feeders(now);
  if (!context_.consensus.is_ready_leader) {
    return;
  }
  RecordClosedFeeders corrections = closed_;
  for (const NodeHealth& substation : field_monitor_.get_health().substations) {
    for (const BreakerOpening& opening : substation.heartbeat.openings) {
      if (!substation.is_silent && opening.feeder < context_.model.feeders.size() &&
          !context_.model.feeders[opening.feeder].is_retired &&
          context_.model.get_feeder_substation(opening.feeder) == substation.node.index) {
        add_reported_opening(opening, now, corrections);
      }
    }
  }
  RecordTrips inferred{.open_targets = list_unstored_targets(now)};
  for (const StoredTrip& stored : infer_trips(now)) {
    const TripRecord& trip = stored.trip;
    if (corrections.closed_at.contains(trip.feeder) ||
        corrections.opened_at.contains(trip.feeder)) {
      continue;
    }
    inferred.trips.push_back(stored);
    // The substation may have stopped before the command, and a crew may have opened the feeder.
    corrections.unproven_feeders.push_back(trip.feeder);
  }
  std::ranges::copy(infer_reclosed_trips(), std::back_inserter(inferred.trips));
  if (!corrections.closed_at.empty() || !corrections.opened_at.empty() ||
      !corrections.unproven_feeders.empty()) {
    context_.outbox.proposals.emplace_back(std::move(corrections));
  }
  if (!inferred.trips.empty() || !inferred.open_targets.empty()) {
    context_.outbox.proposals.emplace_back(std::move(inferred));
  }
}

std::map<EventId, std::vector<FeederId>> LedgerReconciler::list_unstored_targets(
    TimePoint now) const {
  std::map<EventId, std::vector<FeederId>> targets;
  for (const auto& [id, tracked] : tracker_.get_views()) {
    const EventPointer event = context_.get_history().find_event(id);
    if (!event || id.is_test || now < event->record.detected_at + inference_delay) {
      continue;
    }
    for (const auto& [feeder, progress] : tracked->targets) {
      const auto records = std::ranges::equal_range(
          event->trips, feeder, {}, [](const StoredTrip& stored) { return stored.trip.feeder; });
      if (progress.status == TargetStatus::tripped &&
          !std::ranges::binary_search(event->open_targets, feeder) &&
          std::ranges::none_of(records, [](const StoredTrip& stored) {
            return stored.trip.outcome == TripOutcome::tripped;
          })) {
        targets[id].push_back(feeder);
      }
    }
  }
  return targets;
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
                           now >= opening.opened_at + inference_delay &&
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
      now >= opening.opened_at + inference_delay &&
      context_.estimator.breakers.is_shown_open(feeder, opening.opened_at) &&
      !context_.estimator.breakers.was_closed_since(feeder, opening.known_at)) {
    corrections.opened_at[feeder] = opening.opened_at;
  }
}

std::optional<Duration> LedgerReconciler::find_outage_remainder(const TripRecord& trip) const {
  const auto missed = missed_commands_.find(trip.feeder);
  if (missed == missed_commands_.end() || missed->second.started_at != trip.commanded_at) {
    return std::nullopt;
  }
  return missed->second.ended_at - trip.commanded_at;
}

void LedgerReconciler::update_outages(TimePoint now) {
  for (SubstationId substation = 0; substation < context_.model.substations.size(); ++substation) {
    if (context_.estimator.nodes.is_silent(substation, now)) {
      outages_[substation] = {context_.estimator.nodes.get_silence_start(substation), now};
    }
  }
}

void LedgerReconciler::update_missed_commands() {
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    const auto outage = outages_.find(context_.model.get_feeder_substation(feeder));
    if (entry.expected_trip && outage != outages_.end() &&
        outage->second.started_at < entry.opened_at && entry.opened_at < outage->second.ended_at) {
      missed_commands_[feeder] = {entry.opened_at, outage->second.ended_at};
    }
  }
}

void LedgerReconciler::update_closed_feeders(TimePoint now) {
  const auto earlier = std::exchange(closed_.closed_at, {});
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (!entry.is_shed()) {
      continue;
    }
    if (context_.estimator.breakers.was_closed_since(feeder, entry.opened_at + command_life)) {
      closed_.closed_at[feeder] = context_.estimator.breakers.get_last_closed_time(feeder, now);
    } else if (entry.expected_trip &&
               context_.estimator.breakers.is_shown_open(feeder,
                                                         entry.opened_at + timing::event_life) &&
               context_.estimator.breakers.get_opening_time(feeder) <
                   entry.opened_at - timing::event_life) {
      // It was open before it became a target, so no restoration may close it.
      closed_.closed_at[feeder] = entry.opened_at;
    } else if (const auto seen = earlier.find(feeder);
               seen != earlier.end() && seen->second >= entry.opened_at + command_life) {
      closed_.closed_at.insert(*seen);
    }
  }
}

bool LedgerReconciler::may_have_other_cause(const TripRecord& trip) const {
  // When this controller first saw it open, which says nothing if it had only just started.
  const TimePoint opened_at = context_.estimator.breakers.get_opening_time(trip.feeder);
  if (opened_at < trip.commanded_at ||
      context_.clock.get_start_time() + timing::telemetry_period > trip.commanded_at) {
    return true;
  }
  // A substation that has just started can command a breaker before its first telemetry.
  if (find_outage_remainder(trip) > get_max_telemetry_gap()) {
    return true;
  }
  // A controller that learned of the event late may have missed other events.
  const TimePoint expired_at = trip.commanded_at + timing::event_life;
  const auto known = registry_.get_events().find(*trip.event);
  return opened_at > expired_at &&
         (registry_.has_event_between(expired_at, opened_at) ||
          (known != registry_.get_events().end() && known->second.heard_at > expired_at));
}

std::vector<StoredTrip> LedgerReconciler::infer_reclosed_trips() const {
  std::vector<StoredTrip> trips;
  for (const FeederId feeder : closed_.closed_at | std::views::keys) {
    const auto& trip = context_.state.get_ledger().get_entries().at(feeder).expected_trip;
    if (trip && trip->event &&
        context_.estimator.breakers.get_opening_time(feeder) <=
            trip->commanded_at + timing::settling_time &&
        !may_have_other_cause(*trip)) {
      trips.push_back({*trip, true});
    }
  }
  return trips;
}

std::vector<StoredTrip> LedgerReconciler::infer_trips(TimePoint now) const {
  std::vector<StoredTrip> trips;
  // The latest event may have opened an earlier one's target, and its confirmation will say so.
  if (registry_.has_event_within(inference_delay, now)) {
    return trips;
  }
  for (const auto& [feeder, entry] : context_.state.get_ledger().get_entries()) {
    if (entry.is_shed() && entry.expected_trip && now >= entry.opened_at + inference_delay &&
        !closed_.closed_at.contains(feeder) &&
        context_.estimator.breakers.is_shown_open(feeder, entry.opened_at) &&
        now >= context_.estimator.breakers.get_opening_time(feeder) + confirmation_delay &&
        entry.expected_trip->event &&
        may_have_tripped(context_.get_history(), *entry.expected_trip) &&
        !may_have_other_cause(*entry.expected_trip)) {
      trips.push_back({*entry.expected_trip, true});
    }
  }
  return trips;
}

}  // namespace ras
