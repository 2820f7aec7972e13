#include "controller/api/archive_format.hpp"

#include "controller/api/event_report.hpp"
#include "controller/api/historical_names.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/statement_documents.hpp"
#include "grid/grid_file.hpp"

namespace ras::api {
namespace {

/// A view whose history has only the events, and the models of history.
ControllerView make_event_view(std::span<const EventPointer> events, const History& history) {
  auto expired = std::make_shared<History>();
  expired->models = history.models;
  expired->expired_models = history.expired_models;
  for (const EventPointer& event : events) {
    expired->insert_event(event);
  }
  return {.history = std::move(expired)};
}

}  // namespace

std::string format_archive(const ExpiredRecords& records, const History& history) {
  std::string text;
  const auto add_line = [&](std::string_view kind, Json record) {
    text += Json{{"kind", kind}, {"record", std::move(record)}}.dump(
        -1, ' ', false, Json::error_handler_t::replace);
    text += '\n';
  };
  const auto add_trip = [&](const StoredTrip& stored) {
    add_line(stored.trip.actuator.is_unit() ? "unit_trip" : "trip",
             convert_named_trip(history, stored));
  };
  const ControllerView view = make_event_view(records.events, history);
  for (const EventPointer& event : records.events) {
    Json document = convert_event(history, summarize_event(view, event->record.id).value());
    document.update(convert_statements(event.get()));
    add_line("event", std::move(document));
    if (!event->record.id.is_test) {
      std::ranges::for_each(event->trips, add_trip);
      std::ranges::for_each(event->unit_trips, add_trip);
    }
  }
  for (const auto& episode : view.history->get_episodes()) {
    add_line("episode", convert_episode(summarize_episode(episode)));
  }
  for (const TripRecord& trip : records.other_trips) {
    add_trip({trip});
  }
  for (const StoredOpening& opening : records.uncommanded_openings) {
    add_line(opening.opening.actuator.is_unit() ? "unit_opening" : "opening",
             convert_uncommanded_opening(history, opening));
  }
  for (const auto& [actuator, time] : records.closings) {
    add_line("closing",
             {{to_string(actuator.kind), actuator.index}, {"closed_at_us", to_microseconds(time)}});
  }
  for (const auto& action : records.actions) {
    add_line("action", convert_action(*action));
  }
  for (const auto& revision : records.settings) {
    Json document = convert_attribution(revision->attribution);
    document["revision"] = revision->revision;
    document["settings"] = convert_settings_to_json(revision->settings);
    add_line("settings", std::move(document));
  }
  for (const ModelPointer& model : records.models) {
    Json document = convert_model_revision(*model);
    const auto grid = decode_model(model->content);
    document["grid"] = grid ? Json(convert_grid_to_json(*grid)) : Json();
    add_line("model", std::move(document));
  }
  return text;
}

}  // namespace ras::api
