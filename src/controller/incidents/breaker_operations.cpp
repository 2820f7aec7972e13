#include "controller/incidents/breaker_operations.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/time_units.hpp"
#include "controller/incidents/incident_parameters.hpp"
#include "controller/state/statements.hpp"

namespace ras {
namespace {

OperationStatus get_operation_status(const TripRecord& trip) {
  if (trip.outcome == TripOutcome::breaker_failed) {
    return OperationStatus::breaker_failed;
  }
  return trip.outcome == TripOutcome::tripped ? OperationStatus::opened : OperationStatus::blocked;
}

class OperationCollector {
 public:
  void add_trip(const StoredTrip& stored, const EventRecord* event) {
    const TripRecord& trip = stored.trip;
    const bool is_measured = !stored.is_inferred && trip.evidence == TripEvidence::command;
    const BreakerOperation operation{
        .actuator = trip.actuator,
        .status = get_operation_status(trip),
        .cause = trip.cause,
        .event = event,
        .power_mw = trip.load_mw,
        .commanded_at = is_measured ? std::optional(trip.commanded_at) : std::nullopt,
        .time = trip.commanded_at};
    // A slow breaker has a record of each outcome, and a jammed one of each command.
    const auto [latest, is_first] = latest_indices_.try_emplace(trip.actuator, operations_.size());
    if (!is_first) {
      BreakerOperation& earlier = operations_[latest->second];
      // A breaker stays closed after a blocked trip, but would have opened only once.
      if (earlier.status == OperationStatus::blocked && operation.status == earlier.status) {
        if (earlier.is_blocked_by_frequency() && !operation.is_blocked_by_frequency()) {
          earlier = operation;
        }
        return;
      }
      if (std::chrono::abs(operation.time - earlier.time) < opening_time_tolerance) {
        if (operation.status == OperationStatus::opened &&
            (earlier.status != OperationStatus::opened || !earlier.commanded_at)) {
          earlier = operation;
        }
        return;
      }
    }
    latest->second = operations_.size();
    operations_.push_back(operation);
  }

  /// Call for each trip of an event, before any add_target.
  void add_episode_trip(const StoredEvent& event, ActuatorId actuator) {
    episode_actuators_.emplace(event.episode, actuator);
  }

  /// Call after every add_trip. An operation in another episode does not account for a target.
  void add_target(const StoredEvent& event, ActuatorId actuator, TripCause cause) {
    const bool is_first = latest_indices_.try_emplace(actuator, operations_.size()).second;
    const bool is_first_of_episode = episode_actuators_.emplace(event.episode, actuator).second;
    if (is_first || (is_first_of_episode && !is_target_open(event, actuator))) {
      operations_.push_back({.actuator = actuator,
                             .status = is_target_open(event, actuator)
                                           ? OperationStatus::found_open
                                           : OperationStatus::unconfirmed,
                             .cause = cause,
                             .event = &event.record,
                             .time = event.record.detected_at});
    }
  }

  std::vector<BreakerOperation> take_operations() { return std::move(operations_); }

 private:
  std::vector<BreakerOperation> operations_;
  std::map<ActuatorId, std::size_t> latest_indices_;
  std::set<std::pair<EventId, ActuatorId>> episode_actuators_;
};

void add_entry_targets(const StoredEvent& event, OperationCollector& collector) {
  const TripCause cause =
      event.entry.table.version == default_version ? TripCause::local_default : TripCause::table;
  for (const FeederId feeder : event.entry.feeders) {
    collector.add_target(event, feeder, cause);
  }
  for (const UnitId unit : std::views::keys(event.entry.units)) {
    collector.add_target(event, unit, cause);
  }
  for (const FeederId feeder : event.makeup_feeders) {
    collector.add_target(event, feeder, TripCause::makeup);
  }
  for (const UnitId unit : std::views::keys(event.makeup_units)) {
    collector.add_target(event, unit, TripCause::makeup);
  }
}

std::vector<BreakerOperation> collect_operations(const History& history, const Incident& incident) {
  OperationCollector collector;
  std::vector<std::pair<StoredTrip, const EventRecord*>> trips;
  for (const EventPointer& event : incident.events) {
    for (const auto* const event_trips : {&event->trips, &event->unit_trips}) {
      for (const StoredTrip& stored : *event_trips) {
        trips.emplace_back(stored, &event->record);
        collector.add_episode_trip(*event, stored.trip.actuator);
      }
    }
  }
  for (const TripRecord& trip : incident.other_trips) {
    trips.emplace_back(StoredTrip{trip}, nullptr);
  }
  std::ranges::stable_sort(trips, {},
                           [](const auto& item) { return item.first.trip.commanded_at; });
  for (const auto& [stored, event] : trips) {
    collector.add_trip(stored, event);
  }
  for (const EventPointer& event : incident.events) {
    add_entry_targets(*event, collector);
  }
  std::vector<BreakerOperation> operations = collector.take_operations();
  for (const auto& [opening, cause] : *history.uncommanded_openings) {
    // A unit's own opening is one of the incident's losses, or no disturbance.
    if (!cause && opening.actuator.is_feeder() && opening.is_observed &&
        opening.opened_at >= incident.started_at &&
        opening.opened_at < incident.get_observation_end()) {
      operations.push_back({.actuator = opening.actuator,
                            .power_mw = opening.load_mw,
                            .opened_at = opening.opened_at,
                            .time = opening.opened_at});
    }
  }
  return operations;
}

/// By element, then by time.
using SwitchingIndex = std::set<std::tuple<ElementId, bool, TimePoint>>;

std::optional<TimePoint> find_switching_time(const SwitchingIndex& index, ActuatorId actuator,
                                             bool is_closed, TimePoint since, TimePoint until) {
  const ElementId element{actuator.is_unit() ? ElementKind::generator : ElementKind::feeder,
                          actuator.index};
  const auto found = index.lower_bound({element, is_closed, since});
  return found != index.end() && *found < std::tuple(element, is_closed, until)
             ? std::optional(std::get<TimePoint>(*found))
             : std::nullopt;
}

void add_outage(const SwitchingIndex& switchings, const OutageEnds& outage_ends, TimePoint now,
                BreakerOperation& operation) {
  const TimePoint opened_at = operation.opened_at.value_or(operation.time);
  OutageEnd end = outage_ends.find_end(operation.actuator, operation.time);
  // The ledger sees a close within a second, and the trace has its very time.
  if (const auto closed_at = find_switching_time(
          switchings, operation.actuator, true, opened_at,
          end.state == OutageState::closed ? *end.closed_at + timing::table_life : no_deadline)) {
    end = {OutageState::closed, closed_at};
  }
  operation.end = end;
  if (operation.actuator.is_feeder() && end.state != OutageState::unknown) {
    const double duration_h = to_seconds(end.closed_at.value_or(now) - opened_at) / 3600;
    operation.energy_mwh = std::max(0.0, operation.power_mw) * std::max(0.0, duration_h);
  }
}

}  // namespace

bool BreakerOperation::is_late() const {
  return (cause == TripCause::table || cause == TripCause::local_default) && event != nullptr &&
         commanded_at && *commanded_at - event->detected_at > timing::trip_deadline;
}

TimePoint get_history_time(const History& history) {
  const TablePointer newest = history.find_newest_table();
  return newest ? newest->image.id.snapshot_time : TimePoint{};
}

std::vector<BreakerOperation> list_operations(const History& history, const Incident& incident,
                                              std::span<const Switching> switchings,
                                              const OutageEnds& outage_ends) {
  SwitchingIndex index;
  for (const Switching& switching : switchings) {
    index.emplace(switching.element, switching.is_closed, switching.time);
  }
  const TimePoint now = get_history_time(history);
  std::vector<BreakerOperation> operations = collect_operations(history, incident);
  for (BreakerOperation& operation : operations) {
    if (!operation.cause || operation.status == OperationStatus::blocked) {
      continue;
    }
    // The station LAN's clock dates the opening, and the substation's the command.
    operation.opened_at = find_switching_time(
        index, operation.actuator, false, operation.time - timing::trip_deadline,
        operation.time + IncidentParameters::max_opening_delay);
    if (operation.status == OperationStatus::opened) {
      add_outage(index, outage_ends, now, operation);
    }
  }
  std::ranges::stable_sort(operations, {}, &BreakerOperation::time);
  return operations;
}

}  // namespace ras
