#include <ranges>

#include "controller/api/incident_document.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {
namespace {

/// The path has the ID of any event of the incident, or any of its times.
IncidentReport get_requested_report(const Request& request) {
  const History& history = request.get_history();
  const std::string& text = request.path_parameter;
  const auto event_id = parse_event_id(text);
  if (!event_id && (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)) {
    throw InputError(
        "incident_id is '{:.40}', not an event ID such as 17-3 or a time in microseconds", text);
  }
  EventPointer event = event_id ? history.find_event(*event_id) : nullptr;
  event = event_id && !event ? history.find_alias(*event_id) : event;
  const TimePoint time(Duration(event_id ? 0 : parse_integer(text, "incident_id", 0, INT64_MAX)));
  for (Incident& incident : list_incidents(history)) {
    if (event_id ? std::ranges::count(incident.events, event) > 0
                 : incident.started_at <= time && time < incident.get_observation_end()) {
      return make_incident_report(history, *request.view->unclosed_actuators, std::move(incident));
    }
  }
  throw HttpError(http_status::not_found, "no stored incident has the {} {}",
                  event_id ? "event" : "time", text);
}

}  // namespace

Reply list_incident_totals(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  const std::vector<Incident> incidents = list_incidents(history);
  const PageRequest page(request);
  Paginator<Incident> paginator(request);
  TimePoint oldest_start = no_deadline;
  std::size_t count = 0;
  for (const Incident& incident : incidents | std::views::reverse) {
    const SortKey key = make_sort_key(incident.started_at, 0);
    paginator.add_item(key, incident);
    if (key < page.cursor && count++ < page.limit) {
      oldest_start = incident.started_at;
    }
  }
  const OutageEnds outage_ends(history, *request.view->unclosed_actuators,
                               oldest_start - trace_lead);
  return paginator.make_page([&](const Incident& incident) {
    return convert_incident_totals(
        history, incident,
        list_operations(history, incident, list_switchings(history, incident), outage_ends));
  });
}

Reply get_incident(Context& /*context*/, const Request& request) {
  const auto operations = request.query.find("operations");
  const bool lists_all = operations != request.query.end();
  if (lists_all && operations->second != "all") {
    throw InputError("operations is '{:.40}', but can only be 'all'", operations->second);
  }
  return convert_incident(request.get_history(), get_requested_report(request), lists_all);
}

Reply get_incident_comtrade(Context& /*context*/, const Request& request) {
  const IncidentReport report = get_requested_report(request);
  if (!report.trace.has_segments) {
    throw HttpError(http_status::not_found, "incident {} has no stored trace",
                    report.incident.get_id());
  }
  comtrade::Files files =
      comtrade::format_record(make_comtrade_record(request.get_history(), report));
  return Json{{"file_stem", "incident-" + report.incident.get_id()},
              {"cfg", std::move(files.configuration)},
              {"dat", std::move(files.data)}};
}

}  // namespace ras::api
