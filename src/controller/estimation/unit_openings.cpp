// OpeningEstimator: the units that the scheme has commanded.

#include "controller/estimation/opening_estimator.hpp"

namespace ras {
namespace {

void add_unit_confirmation(const TripRecord& trip, UnitOpening& opening) {
  FeederCommand& command = opening.command;
  if (command.has_outcome(TripOutcome::tripped) ||
      (trip.outcome != TripOutcome::tripped &&
       trip.commanded_at < command.issued_at - timing::trip_deadline)) {
    return;
  }
  command.confirmation = trip;
  command.expires_at = std::min(command.expires_at, trip.commanded_at + timing::event_life);
}

/// Their states are unset, and their outputs are those that were planned.
std::map<UnitId, UnitOpening> collect_unit_commands(std::span<const EventPointer> episode,
                                                    std::span<const TripOrder> orders) {
  std::map<UnitId, UnitOpening> openings;
  // An entry includes the units of the earlier events, of which a monitor-only one commands none.
  UnitOutputs blocked_units;
  for (const EventPointer& event : episode) {
    const TimePoint detected_at = event->record.detected_at;
    if (event->is_monitor_only) {
      blocked_units.insert(event->entry.units.begin(), event->entry.units.end());
    }
    for (const auto& [unit, output_mw] : event->entry.units) {
      if (blocked_units.contains(unit)) {
        continue;
      }
      openings.try_emplace(unit,
                           UnitOpening{.command = {detected_at, detected_at + timing::event_life},
                                       .output_mw = output_mw,
                                       .is_in_entry = true});
    }
  }
  for (const TripOrder& order : orders) {
    if (!order.unit_order || std::ranges::none_of(episode, [&](const EventPointer& event) {
          return event->record.id == order.replaced_event;
        })) {
      continue;
    }
    for (const auto& [unit, output_mw] : order.unit_order->units) {
      openings[unit].command = {order.issued_at, order.expires_at};
      openings[unit].output_mw = output_mw;
    }
  }
  for (const EventPointer& event : episode) {
    for (const StoredTrip& stored : event->unit_trips) {
      const TripRecord& trip = stored.trip;
      if (event->is_monitor_only && trip.outcome == TripOutcome::blocked) {
        continue;
      }
      const UnitOpening unplanned{.command = {trip.commanded_at, no_deadline},
                                  .output_mw = trip.load_mw};
      add_unit_confirmation(
          trip, openings.try_emplace(trip.actuator.get_unit(), unplanned).first->second);
    }
  }
  return openings;
}

}  // namespace

std::map<UnitId, UnitOpening> OpeningEstimator::estimate_units(
    std::span<const EventPointer> episode, TimePoint now) const {
  std::map<UnitId, UnitOpening> openings =
      collect_unit_commands(episode, state_.get_orders().trips);
  for (auto& [unit, opening] : openings) {
    const FeederCommand& command = opening.command;
    if (const KnownTrip* const known = find_trip(unit, command.issued_at - timing::trip_deadline);
        known != nullptr && known->trip.commanded_at <= command.expires_at) {
      add_unit_confirmation(known->trip, opening);
    }
    opening.state = estimate_state(unit, command, false, now);
    if (opening.state == OpeningState::failed && !breakers_.is_closed(unit)) {
      // A unit that was open already gives its relief, so nothing has to replace it.
      opening.state = OpeningState::open;
    } else if (opening.state == OpeningState::failed) {
      opening.output_mw = breakers_.get_load_mw(unit);
    } else if (command.has_outcome(TripOutcome::tripped) && command.confirmation->load_mw > 0) {
      opening.output_mw = command.confirmation->load_mw;
    }
  }
  return openings;
}

bool OpeningEstimator::has_unit_returned(const TripRecord& trip) const {
  return breakers_.was_closed_since(trip.actuator, trip.commanded_at + timing::event_life) ||
         telemetry_.get_model().generators[trip.actuator.index].is_retired;
}

std::map<UnitId, TripRecord> OpeningEstimator::list_tripped_units() const {
  std::map<UnitId, TripRecord> trips = state_.get_orders().tripped_units;
  for (auto known = trips_.lower_bound(UnitId{0}); known != trips_.end(); ++known) {
    if (const auto& [trip, is_committed] = known->second;
        !is_committed && trip.outcome == TripOutcome::tripped) {
      trips.insert_or_assign(known->first.get_unit(), trip);
    }
  }
  std::erase_if(trips, [&](const auto& item) { return has_unit_returned(item.second); });
  return trips;
}

}  // namespace ras
