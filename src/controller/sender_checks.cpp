#include "controller/sender_checks.hpp"

#include <algorithm>
#include <cmath>

#include "grid/detector_sites.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras {
namespace {

bool owns_point(const GridModel& model, NodeId sender, PointId point) {
  return sender.role == Role::substation && find_point_substation(model, point) == sender.index;
}

bool are_events_valid(const GridModel& model, std::span<const EventRecord> events) {
  const auto is_known = [&](ContingencyId id) { return id < model.contingencies.size(); };
  return std::ranges::all_of(events, [&](const EventRecord& event) {
    return is_known(event.id.contingency) &&
           std::ranges::all_of(event.stored_standing_contingencies, is_known);
  });
}

bool is_own_statement(const GridModel& model, NodeId substation, const Statement& statement) {
  const auto owns_feeder = [&](FeederId feeder) {
    return owns_point(model, substation, {PointKind::feeder, feeder});
  };
  if (const auto* const opening = std::get_if<UncommandedOpening>(&statement)) {
    return opening->actuator.kind <= ActuatorKind::unit &&
           owns_point(model, substation, get_point(opening->actuator)) &&
           std::isfinite(opening->load_mw);
  }
  const auto* const selection = std::get_if<Selection>(&statement);
  return selection != nullptr && !selection->report.id.is_test &&
         std::ranges::all_of(selection->units,
                             [&](const SelectedUnit& selected) {
                               return owns_point(model, substation, get_point(selected.unit)) &&
                                      selected.earlier_position <= EarlierPosition::open;
                             }) &&
         are_events_valid(model, {&selection->report, 1}) &&
         std::ranges::all_of(selection->feeders, [&](const SelectedFeeder& selected) {
           return owns_feeder(selected.feeder) &&
                  selected.earlier_position <= EarlierPosition::open;
         });
}

}  // namespace

bool is_field_node(const GridModel& model, NodeId node) {
  return (node.role == Role::substation && node.index < model.substations.size()) ||
         (node.role == Role::detector && node.index < 2 * model.detector_sites.size());
}

const GridModel& get_sender_model(const History& history, NodeId sender, TimePoint now) {
  const GridModel& current = *history.models.back()->grid;
  if (sender.role != Role::detector) {
    return current;
  }
  const auto last_active =
      std::find_if(history.models.rbegin(), history.models.rend(), [&](const ModelPointer& model) {
        return is_field_node(*model->grid, sender) && !is_retired(*model->grid, sender);
      });
  if (last_active == history.models.rbegin() || last_active == history.models.rend()) {
    return current;
  }
  const ModelRevision& retirement = **std::prev(last_active);
  const auto is_earlier_table_active = [&](TimePoint time) {
    const TablePointer table = history.find_active_table(time);
    return table && table->settings_revision < retirement.settings_revision;
  };
  const bool is_in_use =
      is_earlier_table_active(now) || is_earlier_table_active(now - timing::event_life);
  return is_in_use ? *(*last_active)->grid : current;
}

bool has_valid_origin(const History& history, const EventRecord& event, TimePoint now) {
  if (!event.origin) {
    return true;
  }
  const NodeId detector{Role::detector, event.origin->detector};
  return is_watched_by(get_sender_model(history, detector, now), event.id.contingency, detector);
}

bool may_send(const GridModel& model, const GridModel& sender_model, NodeId sender,
              const EventNotice& notice) {
  return is_watched_by(sender_model, notice.event.id.contingency, sender) &&
         are_events_valid(model, {&notice.event, 1}) && are_events_valid(model, notice.episode);
}

bool may_send(const GridModel& model, const GridModel& sender_model, NodeId sender,
              const Confirmation& confirmation) {
  if (sender.role == Role::detector) {
    return confirmation.trips.empty() && confirmation.statements.empty() &&
           are_events_valid(model, confirmation.events) &&
           std::ranges::all_of(confirmation.events, [&](const EventRecord& event) {
             return is_watched_by(sender_model, event.id.contingency, sender);
           });
  }
  return sender.role == Role::substation &&
         !(confirmation.trips.empty() && confirmation.statements.empty()) &&
         are_events_valid(model, confirmation.events) &&
         std::ranges::all_of(confirmation.statements,
                             [&](const Statement& statement) {
                               return is_own_statement(model, sender, statement);
                             }) &&
         std::ranges::all_of(confirmation.trips, [&](const TripRecord& trip) {
           return (trip.actuator.is_feeder() || (trip.actuator.is_unit() && trip.event)) &&
                  owns_point(model, sender, get_point(trip.actuator)) &&
                  trip.cause <= TripCause::relief && trip.outcome <= TripOutcome::blocked &&
                  std::isfinite(trip.load_mw) && trip.earlier_position <= EarlierPosition::open &&
                  trip.evidence <= TripEvidence::pickup;
         });
}

Confirmation keep_permitted_items(const GridModel& model, const GridModel& sender_model,
                                  NodeId sender, Confirmation confirmation) {
  const auto is_refused = [&](const Confirmation& part) {
    return !may_send(model, sender_model, sender, part);
  };
  std::erase_if(confirmation.trips,
                [&](const TripRecord& trip) { return is_refused({.trips = {trip}}); });
  std::erase_if(confirmation.statements, [&](const Statement& statement) {
    return is_refused({.statements = {statement}});
  });
  std::erase_if(confirmation.events, [&](const EventRecord& event) {
    return sender.role == Role::detector
               ? is_refused({.events = {event}})
               : !are_events_valid(model, {&event, 1}) ||
                     std::ranges::count(confirmation.trips, event.id, &TripRecord::event) == 0;
  });
  return confirmation;
}

bool may_send(const GridModel& model, const TelemetryStore& telemetry, NodeId sender,
              const PointSample& sample) {
  if (sample.point.kind == PointKind::contingency) {
    return is_watched_by(model, sample.point.index, sender);
  }
  // The record is about to be updated, whereas the model would cost two more cache misses.
  const PointRecord* const point = telemetry.find_point(sample.point);
  return point != nullptr && sender == NodeId{Role::substation, point->substation};
}

}  // namespace ras
