// ReplicatedState: the reports, selections and openings that the field nodes state.

#include <ranges>

#include "controller/state/replicated_state.hpp"
#include "controller/state/statements.hpp"
#include "scheme/protocol/event_time.hpp"

namespace ras {
namespace {

auto get_opening_key(const StoredOpening& stored) {
  return std::pair(stored.opening.opened_at, stored.opening.actuator);
}

bool contains_opening(const std::vector<StoredOpening>& openings,
                      const UncommandedOpening& opening) {
  return std::ranges::binary_search(openings, get_opening_key({opening}), {}, get_opening_key);
}

/// The trip that the feeder's latest order should have caused, if it has no record.
std::optional<TripRecord> find_unrecorded_order(const ShedLedger& ledger, FeederId feeder) {
  const auto entry = ledger.get_entries().find(feeder);
  if (entry == ledger.get_entries().end() || !entry->second.is_shed()) {
    return std::nullopt;
  }
  const std::optional<TripRecord>& trip = entry->second.expected_trip;
  return trip && !trip->event ? trip : std::nullopt;
}

/// The same for a unit. Any later record of the unit ends the order.
std::optional<TripRecord> find_unrecorded_order(const History& history, UnitId unit) {
  const auto newest_first = history.loop_actions | std::views::reverse;
  const auto action = std::ranges::find_if(newest_first, [&](const auto& candidate) {
    return candidate->order.unit_order && candidate->order.unit_order->units.contains(unit);
  });
  if (action == newest_first.end()) {
    return std::nullopt;
  }
  const TripOrder& order = (*action)->order;
  const auto is_later_trip = [&](const StoredTrip& stored) {
    return stored.trip.actuator == unit &&
           stored.trip.commanded_at >= order.issued_at - history.episode_timing.event_life;
  };
  const auto is_later_opening = [&](const StoredOpening& stored) {
    return stored.opening.actuator == unit && stored.opening.opened_at >= order.issued_at;
  };
  const EventPointer event = history.find_loss(order.unit_order->event);
  if (!event || std::ranges::any_of(*history.uncommanded_openings, is_later_opening) ||
      std::ranges::any_of(history.events, [&](const EventPointer& other) {
        return !other->record.id.is_test && std::ranges::any_of(other->unit_trips, is_later_trip);
      })) {
    return std::nullopt;
  }
  return TripRecord{unit,        event->record.id,     order.version,
                    order.cause, TripOutcome::tripped, order.issued_at};
}

/// The trip of a committed order that has no record, if the breaker opened while its substation
/// was down, and was not known to be closed after the order.
std::optional<TripRecord> find_ordered_trip(const History& history, const ShedLedger& ledger,
                                            const UncommandedOpening& opening) {
  if (opening.is_observed) {
    return std::nullopt;
  }
  std::optional<TripRecord> trip =
      opening.actuator.is_unit() ? find_unrecorded_order(history, opening.actuator.get_unit())
                                 : find_unrecorded_order(ledger, opening.actuator.get_feeder());
  if (!trip || trip->commanded_at > opening.opened_at ||
      trip->commanded_at + opening_time_tolerance < opening.closed_at) {
    return std::nullopt;
  }
  trip->load_mw = opening.load_mw;
  trip->evidence = TripEvidence::order;
  return trip;
}

}  // namespace

bool ReplicatedState::has_statement(const NodeStatement& stated) const {
  if (const auto* const opening = std::get_if<UncommandedOpening>(&stated.statement)) {
    return contains_opening(*history_.uncommanded_openings, *opening);
  }
  const EventPointer event = history_.find_loss(*find_statement_report(stated.statement));
  return event && ras::has_statement(*event, stated);
}

void ReplicatedState::store_event_statements(std::span<const NodeStatement> statements,
                                             StateChanges& changes) {
  std::map<EventId, StoredEvent> updated;
  for (const NodeStatement& stated : statements) {
    const EventRecord* const report = find_statement_report(stated.statement);
    if (const EventPointer known = report != nullptr ? history_.find_loss(*report) : nullptr) {
      StoredEvent& event = updated.try_emplace(known->record.id, *known).first->second;
      if (!ras::has_statement(event, stated)) {
        add_statement(event, stated);
      }
    }
  }
  std::vector<EventId> revised_ids;
  TimePoint first_detected_at = no_deadline;
  for (auto& [id, event] : updated) {
    first_detected_at = std::min(first_detected_at, event.get_comparable_time());
    if (!event.selections.empty()) {
      event.used_version = find_stated_version(event);
      // An entry on the local default is a prediction, which each selection can correct.
      if (event.used_version != event.entry.table.version ||
          event.used_version == default_version) {
        revised_ids.push_back(id);
      }
    }
    replace_event(std::move(event));
  }
  for (const EventId& id : revised_ids) {
    const EventPointer event = history_.find_event(id);
    if (event->entry.table.version != event->used_version) {
      revise_substitute_versions(*event);
    } else if (!event->precedes_time_step) {
      assign_episodes(event->record.detected_at, event->is_unverified);
    }
  }
  adopt_used_reports(first_detected_at, changes);
}

// This waits until a table covers the event, since the first selections may be the exception.
void ReplicatedState::adopt_used_reports(TimePoint detected_from, StateChanges& changes) {
  const TablePointer newest = history_.find_newest_table();
  const std::vector<EventPointer> events(
      std::ranges::lower_bound(history_.events, detected_from, {},
                               &StoredEvent::get_comparable_time),
      history_.events.end());
  for (const EventPointer& event : events) {
    if (!newest || !is_covered(newest->image.id, event->record) || event->precedes_time_step) {
      continue;
    }
    const EventRecord* const used = find_used_report(*event);
    if (used != nullptr && !is_report_used(*event, event->record) &&
        is_same_loss(*used, event->record)) {
      EventRecord record = *used;
      record.id = event->record.id;
      insert_record(record, history_.find_event(record.id), event->is_unverified, changes);
    }
  }
}

void ReplicatedState::store_openings(std::span<const NodeStatement> statements,
                                     StateChanges& changes) {
  std::shared_ptr<std::vector<StoredOpening>> updated;
  std::vector<StoredTrip> ordered_trips;
  for (const NodeStatement& stated : statements) {
    const auto* const opening = std::get_if<UncommandedOpening>(&stated.statement);
    if (opening == nullptr || contains_opening(*history_.uncommanded_openings, *opening)) {
      continue;
    }
    if (!updated) {
      updated = std::make_shared<std::vector<StoredOpening>>(*history_.uncommanded_openings);
      history_.uncommanded_openings = updated;
    }
    StoredOpening stored{*opening};
    if (const auto trip = find_ordered_trip(history_, ledger_, *opening)) {
      stored.cause = trip->cause;
      if (trip->event) {
        std::array trips = {StoredTrip{*trip}};
        store_event_trips(*trip->event, trips, changes);
        record_unit_trip(*trip);
      } else {
        ordered_trips.push_back({*trip});
        ledger_.record_trip(*trip);
        ledger_.record_unproven(trip->actuator.get_feeder());
      }
    }
    updated->insert(
        std::ranges::upper_bound(*updated, get_opening_key(stored), {}, get_opening_key), stored);
  }
  if (!ordered_trips.empty()) {
    store_other_trips(ordered_trips, changes);
  }
}

}  // namespace ras
