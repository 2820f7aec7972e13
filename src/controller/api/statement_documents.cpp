#include "controller/api/statement_documents.hpp"

#include <set>

#include "controller/api/historical_names.hpp"

namespace ras::api {
namespace {

Json convert_report(const EventRecord& report) {
  Json document = convert_event_record(report);
  document["power_kw"] = convert_optional(report.power_kw);
  return document;
}

Json convert_selection_group(const SelectionGroup& group) {
  Json feeders = Json::array();
  for (const SelectedFeeder& selected : group.selection.feeders) {
    feeders.push_back({{"feeder", selected.feeder},
                       {"earlier_position", get_position_name(selected.earlier_position)}});
  }
  Json units = Json::array();
  for (const SelectedUnit& selected : group.selection.units) {
    units.push_back({{"unit", selected.unit},
                     {"earlier_position", get_position_name(selected.earlier_position)}});
  }
  return {{"version", group.selection.version},
          {"report", convert_report(group.selection.report)},
          {"substations", group.substations},
          {"feeders", std::move(feeders)},
          {"units", std::move(units)}};
}

}  // namespace

Json convert_statements(const StoredEvent* event) {
  Json document{
      {"aliases", Json::array()}, {"reports", Json::array()}, {"selections", Json::array()}};
  if (event == nullptr) {
    return document;
  }
  std::set<EventId> ids{event->record.id};
  for (const StoredReport& report : event->reports) {
    document["reports"].emplace_back(convert_report(report.record))["detector"] = report.detector;
    if (ids.insert(report.record.id).second) {
      document["aliases"].push_back(to_string(report.record.id));
    }
  }
  std::ranges::transform(event->selections, std::back_inserter(document["selections"]),
                         convert_selection_group);
  return document;
}

Json convert_named_trip(const History& history, const StoredTrip& stored) {
  const TripRecord& trip = stored.trip;
  Json document = convert_trip(stored);
  document[trip.actuator.is_unit() ? "unit_name" : "feeder_name"] =
      get_actuator_names(history, trip.actuator, trip.commanded_at).actuator;
  return document;
}

Json convert_uncommanded_opening(const History& history, const StoredOpening& stored) {
  const UncommandedOpening& opening = stored.opening;
  const bool is_unit = opening.actuator.is_unit();
  return {{is_unit ? "unit" : "feeder", opening.actuator.index},
          {is_unit ? "unit_name" : "feeder_name",
           get_actuator_names(history, opening.actuator, opening.opened_at).actuator},
          {"cause", stored.cause ? to_string(*stored.cause) : unknown_cause_name},
          {"closed_at_us",
           opening.closed_at == TimePoint{} ? Json() : Json(to_microseconds(opening.closed_at))},
          {"opened_at_us", to_microseconds(opening.opened_at)},
          {"is_observed", opening.is_observed},
          {is_unit ? "output_mw" : "load_mw", round_mw(opening.load_mw)}};
}

}  // namespace ras::api
