#include <set>

#include "controller/alarms/underfrequency_sheds.hpp"
#include "controller/api/event_report.hpp"
#include "controller/api/historical_names.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "controller/api/statement_documents.hpp"
#include "controller/tracking/loop_action_summary.hpp"

namespace ras::api {
namespace {

std::uint64_t get_event_identity(const EventId& event) {
  return std::uint64_t{event.sequence} << 32 | event.contingency << 1 |
         static_cast<unsigned>(event.is_test);
}

SortKey get_sort_key(const EventRecord& event) {
  return make_sort_key(event.detected_at, get_event_identity(event.id));
}

EventSummary get_requested_event(const Request& request) {
  const auto event = parse_event_id(request.path_parameter);
  if (!event) {
    throw InputError("event_id is '{}', not an ID such as 17-3", request.path_parameter);
  }
  // An event that this controller has heard is served while it recovers too.
  if (!request.view->tracked_events.contains(*event)) {
    request.get_history();
  }
  auto summary = summarize_event(*request.view, *event);
  if (const EventPointer aliased = summary ? nullptr : request.view->history->find_alias(*event)) {
    summary = summarize_event(*request.view, aliased->record.id);
  }
  if (!summary) {
    throw HttpError(http_status::not_found, "event {} is unknown", request.path_parameter);
  }
  return std::move(*summary);
}

/// The query can name one of the actuator_count actuators of the kind.
Reply make_trip_page(const Request& request, ActuatorKind kind, std::size_t actuator_count) {
  const History& history = request.get_history();
  const auto index =
      request.find_query_integer(std::string(to_string(kind)), 0, actuator_count - 1);
  Paginator<StoredTrip> paginator(request);
  std::set<SortKey> list_keys;
  const auto add_trip = [&](const StoredTrip& stored) {
    const TripRecord& trip = stored.trip;
    if (trip.actuator.kind == kind && (!index || trip.actuator.index == *index)) {
      const std::uint64_t contingency = trip.event ? trip.event->contingency + 1 : 0;
      SortKey key =
          make_sort_key(trip.commanded_at, (contingency << 32 | trip.actuator.index) << 1);
      // A slow breaker has a record of each outcome, with one time. The later one is listed first.
      key.identity += list_keys.insert(key).second ? 0 : 1;
      paginator.add_item(key, stored);
    }
  };
  for (const EventPointer& event : history.events) {
    if (!event->record.id.is_test) {
      std::ranges::for_each(kind == ActuatorKind::unit ? event->unit_trips : event->trips,
                            add_trip);
      list_keys.clear();
    }
  }
  std::vector<StoredTrip> other_trips;
  for (const TripRecord& trip : *history.other_trips) {
    other_trips.push_back({trip});
  }
  std::ranges::for_each(other_trips, add_trip);
  return paginator.make_page(
      [&](const StoredTrip& stored) { return convert_named_trip(history, stored); });
}

Reply make_opening_page(const Request& request, ActuatorKind kind, std::size_t actuator_count) {
  const History& history = request.get_history();
  const auto index =
      request.find_query_integer(std::string(to_string(kind)), 0, actuator_count - 1);
  Paginator<StoredOpening> paginator(request);
  for (const StoredOpening& stored : *history.uncommanded_openings) {
    const ActuatorId actuator = stored.opening.actuator;
    if (actuator.kind == kind && (!index || actuator.index == *index)) {
      paginator.add_item(make_sort_key(stored.opening.opened_at, actuator.index), stored);
    }
  }
  return paginator.make_page(
      [&](const StoredOpening& stored) { return convert_uncommanded_opening(history, stored); });
}

}  // namespace

Reply list_episodes(Context& /*context*/, const Request& request) {
  using Episode = std::vector<EventPointer>;
  const std::vector<Episode> episodes = request.get_history().get_episodes();
  Paginator<Episode> paginator(request);
  for (const Episode& episode : episodes) {
    paginator.add_item(get_sort_key(episode.front()->record), episode);
  }
  return paginator.make_page([&](const Episode& episode) {
    return convert_episode(summarize_with_replacements(request.get_history(), episode));
  });
}

Reply list_events(Context& /*context*/, const Request& request) {
  const History& history = request.get_history();
  Paginator<EventRecord> paginator(request);
  for (const EventPointer& event : history.events) {
    paginator.add_item(get_sort_key(event->record), event->record);
  }
  for (const auto& [id, event] : request.view->tracked_events) {
    if (!history.find_event(id)) {
      paginator.add_item(get_sort_key(event->record), event->record);
    }
  }
  return paginator.make_page([&](const EventRecord& event) {
    return convert_event_totals(history, summarize_event(*request.view, event.id).value());
  });
}

Reply get_event(Context& /*context*/, const Request& request) {
  const EventSummary event = get_requested_event(request);
  Json document = convert_event(*request.view->history, event);
  const auto episode = request.view->history->find_episode(event.record.id);
  const bool has_episode = !episode.empty() && !event.record.id.is_test;
  document["episode"] =
      has_episode ? convert_episode(summarize_with_replacements(*request.view->history, episode))
                  : Json();
  document["openings"] = convert_openings(*request.view->history, episode);
  return document;
}

Reply get_event_sequence(Context& /*context*/, const Request& request) {
  std::vector<EventSummary> events{get_requested_event(request)};
  const EventId requested = events.front().record.id;
  for (const EventPointer& event : request.view->history->find_episode(requested)) {
    if (event->record.id != requested) {
      events.push_back(summarize_event(*request.view, event->record.id).value());
    }
  }
  Reply reply("text/csv; charset=utf-8", format_sequence_of_events(*request.view->history, events));
  reply.headers["Content-Disposition"] =
      fmt::format("attachment; filename=\"event-{}.csv\"", to_string(requested));
  return reply;
}

Reply list_underfrequency_records(Context& /*context*/, const Request& request) {
  const std::vector<UnderfrequencyShed> sheds = list_underfrequency_sheds(request.get_history());
  Paginator<UnderfrequencyShed> paginator(request);
  for (const UnderfrequencyShed& shed : sheds) {
    paginator.add_item(make_sort_key(shed.started_at, shed.cause == TripCause::frequency_loop),
                       shed);
  }
  return paginator.make_page([](const UnderfrequencyShed& shed) {
    return Json{{"cause", to_string(shed.cause)},
                {"started_at_us", to_microseconds(shed.started_at)},
                {"ended_at_us", to_microseconds(shed.ended_at)},
                {"feeders", shed.feeders},
                {"load_mw", round_mw(shed.load_mw)}};
  });
}

Reply list_uncommanded_openings(Context& context, const Request& request) {
  return make_opening_page(request, ActuatorKind::feeder, context.grid.feeders.size());
}

Reply list_unit_openings(Context& context, const Request& request) {
  return make_opening_page(request, ActuatorKind::unit, context.grid.generators.size());
}

Reply list_trips(Context& context, const Request& request) {
  return make_trip_page(request, ActuatorKind::feeder, context.grid.feeders.size());
}

Reply list_unit_trips(Context& context, const Request& request) {
  return make_trip_page(request, ActuatorKind::unit, context.grid.generators.size());
}

}  // namespace ras::api
