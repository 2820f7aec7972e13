#include "controller/sender_checks.hpp"

#include <algorithm>
#include <cmath>

#include "grid/detector_sites.hpp"
#include "grid/measurement_points.hpp"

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

}  // namespace

bool is_field_node(const GridModel& model, NodeId node) {
  return (node.role == Role::substation && node.index < model.substations.size()) ||
         (node.role == Role::detector && node.index < 2 * model.detector_sites.size());
}

bool may_send(const GridModel& model, NodeId sender, const EventNotice& notice) {
  return is_watched_by(model, notice.event.id.contingency, sender) &&
         are_events_valid(model, {&notice.event, 1}) && are_events_valid(model, notice.episode);
}

bool may_send(const GridModel& model, NodeId sender, const Confirmation& confirmation) {
  if (sender.role == Role::detector) {
    return confirmation.trips.empty() && are_events_valid(model, confirmation.events) &&
           std::ranges::all_of(confirmation.events, [&](const EventRecord& event) {
             return is_watched_by(model, event.id.contingency, sender);
           });
  }
  return !confirmation.trips.empty() && are_events_valid(model, confirmation.events) &&
         std::ranges::all_of(confirmation.trips, [&](const TripRecord& trip) {
           return owns_point(model, sender, {PointKind::feeder, trip.feeder}) &&
                  trip.cause <= TripCause::manual && trip.outcome <= TripOutcome::breaker_failed &&
                  std::isfinite(trip.load_mw);
         });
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
