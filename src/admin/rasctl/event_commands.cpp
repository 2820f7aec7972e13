#include "admin/rasctl/command.hpp"
#include "admin/rasctl/event_text.hpp"
#include "admin/registers/unit_register.hpp"

namespace ras::rasctl {
namespace {

struct EventArguments {
  std::string event_id;
  bool lists_all = false;
  std::string output_file;

  std::string get_path() const {
    if (!parse_event_id(event_id)) {
      throw InputError("'{}' is not an event ID such as 17-3", event_id);
    }
    return "/events/" + event_id;
  }
};

std::string describe_event_subject(const Json& event) {
  const std::string kind = event.value("kind", "opening");
  if (const Json cause = event.value("commanded_by", Json()); !cause.is_null()) {
    return fmt::format("{} (tripped for {})", format_value(event.at("contingency_name")),
                       format_value(cause));
  }
  return event.at("contingency_name").get<std::string>() + (kind == "opening" ? ""
                                                            : kind == "recovery"
                                                                ? " (recovery)"
                                                                : " (partial loss)");
}

void list_events(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/events", arguments.limit), [&](const Json& items) {
        TextTable table({"EVENT", "DETECTED", "CONTINGENCY", "VERSION", "TARGETS", "TRIPPED", "MW",
                         "UNIT MW", "LATENCY MS", "BLOCKED MW"});
        for (const Json& event : items) {
          table.add_row({event.at("event_id"), format_time(event.at("detected_at_us")),
                         describe_event_subject(event), event.at("version"),
                         event.at("target_count"), event.at("status_counts").at("tripped"),
                         format_decimal(event.at("tripped_mw")),
                         format_decimal(event.value("tripped_unit_mw", Json())),
                         format_decimal(event.at("latency_ms")),
                         format_decimal(event.value("blocked_mw", Json()))});
        }
        table.print();
      });
}

void show_event(Session& session, const EventArguments& arguments) {
  session.print_result(session.get_connection().fetch_json(arguments.get_path()),
                       [&](const Json& event) { print_event_report(event, arguments.lists_all); });
}

void export_sequence(Session& session, const EventArguments& arguments) {
  write_output(arguments.output_file,
               session.get_connection().fetch_text(arguments.get_path() + "/sequence.csv"));
}

void list_episodes(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/episodes", arguments.limit), [](const Json& items) {
        TextTable table({"DETECTED", "VERSION", "ENTRY MW", "TRIPPED MW", "FEEDERS", "MAKE-UP",
                         "UNIT MW", "BLOCKED MW", "EVENTS"});
        for (const Json& episode : items) {
          table.add_row(
              {format_time(episode.at("detected_at_us")), episode.at("version"),
               format_decimal(episode.at("entry_mw")), format_decimal(episode.at("tripped_mw")),
               episode.at("tripped_feeders").size(), episode.at("makeup_feeders").size(),
               format_decimal(episode.value("tripped_unit_mw", Json())),
               format_decimal(episode.value("blocked_mw", Json())), episode.at("event_ids")});
        }
        table.print();
      });
}

struct TripArguments {
  std::size_t limit = 20;
  std::string feeder;
};

Json fetch_feeder_records(Session& session, const std::string& path,
                          const TripArguments& arguments) {
  return session.get_connection().fetch_items(
      arguments.feeder.empty()
          ? path
          : fmt::format("{}?feeder={}", path, session.resolve_feeder(arguments.feeder)),
      arguments.limit);
}

void list_trips(Session& session, const TripArguments& arguments) {
  session.print_result(fetch_feeder_records(session, "/trips", arguments), [](const Json& items) {
    TextTable table(
        {"COMMANDED", "ID", "FEEDER", "EVENT", "CAUSE", "VERSION", "OUTCOME", "MW", "EVIDENCE"});
    for (const Json& trip : items) {
      table.add_row({format_time(trip.at("commanded_at_us")), trip.at("feeder"),
                     trip.at("feeder_name"), trip.at("event_id"), trip.at("cause"),
                     trip.at("version"), trip.at("outcome"), format_decimal(trip.at("load_mw")),
                     trip.value("evidence", Json())});
    }
    table.print();
  });
}

struct UnitTripArguments {
  std::size_t limit = 20;
  std::string unit;
};

void list_unit_trips(Session& session, const UnitTripArguments& arguments) {
  const std::string query =
      arguments.unit.empty()
          ? ""
          : fmt::format("?unit={}", resolve_unit_argument(session.get_grid(), arguments.unit));
  session.print_result(
      session.get_connection().fetch_items("/unit-trips" + query, arguments.limit),
      [](const Json& items) {
        TextTable table({"COMMANDED", "UNIT", "EVENT", "CAUSE", "VERSION", "OUTCOME", "MW"});
        for (const Json& trip : items) {
          table.add_row({format_time(trip.at("commanded_at_us")), trip.at("unit_name"),
                         trip.at("event_id"), trip.at("cause"), trip.at("version"),
                         trip.at("outcome"), format_decimal(trip.at("output_mw"))});
        }
        table.print();
      });
}

void print_unit_targets(const Json& targets) {
  TextTable table({"UNIT", "STATUS", "CAUSE", "COMMAND MS", "REPORT MS", "MW"});
  for (const Json& target : targets) {
    const Json& trip = target.at("trip");
    table.add_row({target.at("unit_name"), target.at("status"),
                   trip.is_null() ? Json() : trip.at("cause"),
                   format_decimal(target.at("command_delay_ms")),
                   format_decimal(target.at("report_delay_ms")),
                   format_decimal(trip.is_null() ? Json() : trip.at("output_mw"))});
  }
  fmt::print("\n");
  table.print();
}

void list_openings(Session& session, const TripArguments& arguments) {
  session.print_result(
      fetch_feeder_records(session, "/openings", arguments), [](const Json& items) {
        TextTable table({"FIRST SEEN OPEN", "ID", "FEEDER", "CAUSE", "OBSERVED", "MW"});
        for (const Json& opening : items) {
          table.add_row({format_time(opening.at("opened_at_us")), opening.at("feeder"),
                         opening.at("feeder_name"), opening.at("cause"), opening.at("is_observed"),
                         format_decimal(opening.at("load_mw"))});
        }
        table.print();
      });
}

}  // namespace

void print_event_report(const Json& event, bool lists_all) {
  const bool is_test = event.at("is_test");
  TextTable totals;
  totals.add_row({is_test ? "Functional test" : "Event", event.at("event_id")});
  totals.add_row({"Contingency", event.at("contingency_name")});
  if (const Json remaining_mw = event.value("remaining_mw", Json()); !remaining_mw.is_null()) {
    totals.add_row({event.at("kind") == "recovery" ? "Recovery (MW)" : "Partial loss (MW)",
                    fmt::format("{:.1f} to {:.1f}", event.at("power_mw").get<double>(),
                                remaining_mw.get<double>())});
  }
  if (const Json cause = event.value("commanded_by", Json()); !cause.is_null()) {
    totals.add_row({"Tripped by the scheme for", cause});
  }
  if (event.value("is_monitor_only", false)) {
    totals.add_row({"Outputs", "MONITOR-ONLY: a blocked target would have opened"});
  }
  totals.add_row({"Detected", format_time(event.at("detected_at_us"))});
  totals.add_row({event.value("is_version_stated", true) ? "Version" : "Version (derived)",
                  event.at("version")});
  for (const Json& alias : event.value("aliases", Json::array())) {
    totals.add_row({"Also reported as", alias});
  }
  totals.add_row({"Held (ms)", format_decimal(event.at("hold_ms"))});
  totals.add_row({"Last command (ms)", format_decimal(event.at("latency_ms"))});
  totals.add_row({"Targets", event.at("target_count")});
  for (const auto& count : event.at("status_counts").items()) {
    if (count.value() != 0) {
      totals.add_row({"  " + count.key(), count.value()});
    }
  }
  if (const Json& episode = event.at("episode"); !episode.is_null()) {
    totals.add_row({"Episode", episode.at("event_ids")});
    totals.add_row({"  entry (MW)", format_decimal(episode.at("entry_mw"))});
    totals.add_row({"  tripped (MW)", format_decimal(episode.at("tripped_mw"))});
    if (episode.value("blocked_mw", 0.0) != 0) {
      totals.add_row({"  blocked (MW)", format_decimal(episode.at("blocked_mw"))});
    }
    totals.add_row({"  make-up feeders", episode.at("makeup_feeders").size()});
    if (!episode.value("entry_units", Json::array()).empty()) {
      totals.add_row({"  units in the entry (MW)", format_decimal(episode.at("entry_unit_mw"))});
      totals.add_row({"  units tripped (MW)", format_decimal(episode.at("tripped_unit_mw"))});
    }
  }
  if (event.at("withheld_mw") > 0 || event.at("deferred_mw") > 0) {
    totals.add_row({"  relief withheld (MW)", format_decimal(event.at("withheld_mw"))});
    totals.add_row({"  waiting for the frequency (MW)", format_decimal(event.at("deferred_mw"))});
  }
  for (const Json& opening : event.value("openings", Json::array())) {
    totals.add_row({fmt::format("Opened by {}", format_value(opening.at("cause"))),
                    fmt::format("{} MW, {} feeders", format_decimal(opening.at("load_mw")),
                                opening.at("feeders").size())});
  }
  totals.print();
  const Json units = event.value("unit_targets", Json::array());
  if (!units.empty()) {
    print_unit_targets(units);
  }

  TextTable targets(
      {"ID", "FEEDER", "SUBSTATION", "STATUS", "CAUSE", "COMMAND MS", "REPORT MS", "MW"});
  for (const Json& target : event.at("targets")) {
    const FeederId feeder = target.at("feeder");
    const Json& trip = target.at("trip");
    if (lists_all || (target.at("status") != "tripped" && target.at("status") != "confirmed")) {
      targets.add_row({feeder, target.at("feeder_name"), target.at("substation_name"),
                       target.at("status"), trip.is_null() ? Json() : trip.at("cause"),
                       format_decimal(target.at("command_delay_ms")),
                       format_decimal(target.at("report_delay_ms")),
                       format_decimal(trip.is_null() ? Json() : trip.at("load_mw"))});
    }
  }
  fmt::print("\n");
  targets.print(!units.empty()                ? "No feeder is missing."
                : event.at("targets").empty() ? "The event has no targets."
                                              : "No target is missing.");
}

void add_event_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "event", "Explain what the scheme did");
  add_list_command(group, "list", "List events and functional tests", session, list_events);
  auto [show, show_arguments] =
      add_command(group, "show", "Print an event's report", session, show_event);
  show.add_option("event_id", show_arguments.event_id, "Such as 17-3")->required();
  show.add_flag("--all", show_arguments.lists_all, "List the targets that tripped too");
  auto [sequence, sequence_arguments] = add_command(
      group, "sequence", "Write the episode's sequence of events as CSV", session, export_sequence);
  sequence.add_option("event_id", sequence_arguments.event_id, "Any event of the episode")
      ->required();
  add_output_option(sequence, sequence_arguments.output_file);
  add_list_command(group, "episodes", "List the episodes", session, list_episodes);
  const auto add_feeder_list = [&](const char* name, const char* description, auto list_records) {
    auto [command, arguments] = add_command(group, name, description, session, list_records);
    add_limit_option(command, arguments.limit);
    command.add_option("--feeder", arguments.feeder, "Only this feeder's");
  };
  add_feeder_list("trips", "List the stored trips", list_trips);
  auto [unit_trips, unit_arguments] =
      add_command(group, "unit-trips", "List the stored trips of units", session, list_unit_trips);
  add_limit_option(unit_trips, unit_arguments.limit);
  unit_trips.add_option("--unit", unit_arguments.unit, "Only this unit's");
  add_feeder_list("openings", "List the openings with no known command", list_openings);
}

}  // namespace ras::rasctl
