#include <ranges>
#include <thread>

#include "admin/rasctl/command_outcome.hpp"
#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

struct RestorationArguments {
  std::vector<std::string> zones;
  bool is_for_all = false;
  std::optional<double> load_mw;
  std::vector<std::string> feeders;
  bool is_preview = false;
  std::vector<std::string> confirmed_feeders;
  std::vector<std::string> forced_feeders;
  double interval_s = 30;
  bool is_confirmed = false;
  std::string comment;
};

std::string format_feeder_name(Session& session, FeederId feeder) {
  return format_value(get_element_name(session.get_grid(), {ElementKind::feeder, feeder}));
}

/// The unproven_openings of a /zones document, each with its zone.
Json collect_unproven_openings(const Json& document) {
  Json openings = Json::array();
  for (const Json& zone : document.at("zones")) {
    for (Json opening : zone.value("unproven_openings", Json::array())) {
      opening["zone"] = zone.at("zone");
      openings.push_back(std::move(opening));
    }
  }
  return openings;
}

void list_unproven_openings(Session& session) {
  session.print_result(
      collect_unproven_openings(session.get_connection().fetch_json("/zones")),
      [&](const Json& openings) {
        TextTable table({"FEEDER", "NAME", "ZONE", "OPENING"});
        for (const Json& opening : openings) {
          const Json& id = opening.at("opening_id");
          table.add_row({opening.at("feeder"), format_feeder_name(session, opening.at("feeder")),
                         session.get_grid().zones.at(opening.at("zone")).name,
                         id.is_null() ? "cannot be confirmed now" : id.dump()});
        }
        table.print("No feeder needs a confirmation.");
      });
}

/// The zones that have shed feeders. Those that are shed last are restored first.
std::vector<ZoneId> list_zones_to_restore(const Json& document) {
  std::multimap<std::uint32_t, ZoneId, std::greater<>> zones_by_priority;
  for (const Json& zone : document.at("zones")) {
    if (!zone.at("shed_feeders").empty()) {
      zones_by_priority.emplace(zone.at("priority"), zone.at("zone"));
    }
  }
  std::vector<ZoneId> zones;
  std::ranges::copy(std::views::values(zones_by_priority), std::back_inserter(zones));
  return zones;
}

void restore_zones(Session& session, const RestorationArguments& arguments) {
  session.get_connection().require_current_reads();
  const Json initial_state = session.get_connection().fetch_json("/zones");
  const Json& shed_revision = initial_state.at("shed_revision");
  std::vector<ZoneId> zones =
      arguments.is_for_all ? list_zones_to_restore(initial_state) : std::vector<ZoneId>{};
  for (const std::string& zone : arguments.zones) {
    zones.push_back(session.resolve_zone(zone));
  }
  std::size_t unconfirmed_count = 0;
  for (const Json& zone : initial_state.at("zones")) {
    if (arguments.is_for_all || std::ranges::count(zones, zone.at("zone").get<ZoneId>()) > 0) {
      unconfirmed_count += zone.value("unconfirmed_feeders", Json::array()).size();
    }
  }
  if (unconfirmed_count > 0) {
    session.exit_status = ExitStatus::unavailable;
    fmt::print(
        stderr,
        "rasctl: {} targets at silent substations may be open; restore again once they are heard\n",
        unconfirmed_count);
  } else if (zones.empty() && !session.options.is_json) {
    fmt::print("No feeder is shed.\n");
  }
  std::vector<Json> stages;
  for (const ZoneId& zone : zones) {
    if (&zone != &zones.front()) {
      std::this_thread::sleep_for(std::chrono::duration<double>(arguments.interval_s));
      if (session.get_connection().fetch_json("/zones").at("shed_revision") != shed_revision) {
        fmt::print(stderr, "rasctl: stopped before {}: a new event or shed has occurred\n",
                   format_value(session.get_grid().zones[zone].name));
        // The earlier zones are committed, so this is no refusal.
        session.exit_status = ExitStatus::unavailable;
        break;
      }
    }
    Json stage = session.get_connection().send_json("POST", "/restorations",
                                                    {{"zone", zone},
                                                     {"expected_shed_revision", shed_revision},
                                                     {"comment", arguments.comment}});
    stage["zone"] = zone;
    if (!session.options.is_json) {
      fmt::print("{}: ordered {} feeders closed.\n",
                 format_value(session.get_grid().zones[zone].name), stage.at("feeders").size());
      std::fflush(stdout);
    }
    stages.push_back(std::move(stage));
  }
  for (Json& stage : stages) {
    wait_for_outcome(session, stage);
    session.print_result(stage, [&](const Json&) { print_outcome(session, stage); });
  }
}

/// text is a feeder, or FEEDER@OPENING for the opening that `rasctl unproven` has shown.
Json resolve_opening(Session& session, const Json& openings, std::string_view text) {
  const std::size_t separator = text.rfind('@');
  const std::string_view id = separator == std::string_view::npos ? "" : text.substr(separator + 1);
  const bool has_id = !id.empty() && id.find_first_not_of("0123456789") == std::string_view::npos;
  const FeederId feeder = session.resolve_feeder(has_id ? text.substr(0, separator) : text);
  const auto opening = std::find_if(openings.begin(), openings.end(),
                                    [&](const Json& item) { return item.at("feeder") == feeder; });
  if (opening == openings.end() || opening->at("opening_id").is_null() ||
      (has_id && opening->at("opening_id").dump() != id)) {
    throw CommandError(
        ExitStatus::failure,
        fmt::format("{} has no {}opening that can be confirmed; see `rasctl unproven`",
                    format_feeder_name(session, feeder), has_id ? "such " : ""));
  }
  return {{"feeder", feeder}, {"opening_id", opening->at("opening_id")}};
}

void restore_named_feeders(Session& session, const RestorationArguments& arguments) {
  session.get_connection().require_current_reads();
  const Json state = session.get_connection().fetch_json("/zones");
  const Json openings = collect_unproven_openings(state);
  Json body{{"expected_shed_revision", state.at("shed_revision")}, {"comment", arguments.comment}};
  std::string question;
  for (const std::string& text : arguments.confirmed_feeders) {
    const Json opening = resolve_opening(session, openings, text);
    body["confirmed_openings"].push_back(opening);
    question += fmt::format("A crew may have opened {}, and may be working on it. ",
                            format_feeder_name(session, opening.at("feeder")));
  }
  for (const std::string& text : arguments.forced_feeders) {
    const FeederId feeder = session.resolve_feeder(text);
    body["forced_feeders"].push_back(feeder);
    question += fmt::format("The pickup of {} can trip an under-frequency stage. ",
                            format_feeder_name(session, feeder));
  }
  confirm_action(arguments.is_confirmed, question + "Is it safe to close?");
  Json reply = session.get_connection().send_json("POST", "/restorations", body);
  wait_for_outcome(session, reply);
  session.print_result(reply, [&](const Json&) { print_outcome(session, reply); });
}

void print_reserve(const Json& document) {
  const auto format_reserve = [&](const char* member) {
    return document.at(member).is_null() ? "not known yet" : format_decimal(document.at(member));
  };
  TextTable totals;
  totals.add_row({"Shed (MW)", format_decimal(document.at("shed_mw"))});
  totals.add_row({"Reserve (MW)", format_reserve("reserve_mw")});
  totals.add_row({"Largest step (MW)", format_reserve("step_mw")});
  totals.print();
  fmt::print("\n");
}

void show_reserve(Session& session) {
  session.print_result(
      session.get_connection().fetch_json("/shed-feeders"), [&](const Json& document) {
        print_reserve(document);
        const GridModel& grid = session.get_grid();
        TextTable table({"FEEDER", "NAME", "ZONE", "MW", "CAUSE", "OPENED", "OBSTACLE"});
        for (const Json& shed : document.at("feeders")) {
          const FeederId feeder = shed.at("feeder");
          table.add_row({feeder, format_feeder_name(session, feeder),
                         grid.zones.at(grid.get_feeder_zone(feeder)).name,
                         format_decimal(shed.at("load_mw")), shed.at("cause"),
                         format_time(shed.at("opened_at_us")), shed.at("obstacle")});
        }
        table.print("No feeder is shed.");
      });
}

void print_restoration_preview(Session& session, const Json& preview) {
  print_reserve(preview);
  TextTable table({"FEEDER", "NAME", "MW"});
  for (std::size_t index = 0; index < preview.at("feeders").size(); ++index) {
    const FeederId feeder = preview.at("feeders")[index];
    table.add_row({feeder, format_feeder_name(session, feeder),
                   format_decimal(preview.at("feeder_loads_mw").at(index))});
  }
  table.print("No feeder would close.");
  if (!preview.at("hold").is_null()) {
    fmt::print("\nThey would wait: {}.\n", format_value(preview.at("hold")));
  }
  std::fflush(stdout);
}

/// The command names the previewed feeders, so that no other can close.
void restore_selection(Session& session, const RestorationArguments& arguments) {
  if (arguments.zones.size() > 1) {
    throw InputError("--mw and --preview take one --zone, not {}", arguments.zones.size());
  }
  session.get_connection().require_current_reads();
  Json request = Json::object();
  if (arguments.load_mw) {
    request["load_mw"] = *arguments.load_mw;
  }
  for (const std::string& zone : arguments.zones) {
    request["zone"] = session.resolve_zone(zone);
  }
  for (const std::string& feeder : arguments.feeders) {
    request["feeders"].push_back(session.resolve_feeder(feeder));
  }
  const Json preview = session.get_connection().send_json("POST", "/restorations/preview", request);
  if (arguments.is_preview || !session.options.is_json) {
    session.print_result(preview,
                         [&](const Json&) { print_restoration_preview(session, preview); });
  }
  if (arguments.is_preview) {
    return;
  }
  const Json& reserve_mw = preview.at("reserve_mw");
  confirm_action(
      arguments.is_confirmed,
      fmt::format("Close {} feeders with {} MW? The reserve is {}.", preview.at("feeders").size(),
                  format_decimal(preview.at("load_mw")),
                  reserve_mw.is_null() ? "not known yet" : format_decimal(reserve_mw) + " MW"));
  Json reply =
      session.get_connection().send_json("POST", "/restorations",
                                         {{"feeders", preview.at("feeders")},
                                          {"expected_shed_revision", preview.at("shed_revision")},
                                          {"comment", arguments.comment}});
  wait_for_outcome(session, reply);
  session.print_result(reply, [&](const Json&) { print_outcome(session, reply); });
}

void restore_load(Session& session, const RestorationArguments& arguments) {
  const bool has_names = !arguments.confirmed_feeders.empty() || !arguments.forced_feeders.empty();
  if (has_names) {
    restore_named_feeders(session, arguments);
  } else if (arguments.load_mw || !arguments.feeders.empty() || arguments.is_preview) {
    restore_selection(session, arguments);
  } else {
    restore_zones(session, arguments);
  }
}

}  // namespace

void add_restoration_commands(CLI::App& app, Session& session) {
  auto [restore, arguments] = add_command(
      app, "restore", "Reclose shed feeders, by zone, by MW or by name", session, restore_load);
  add_comment_option(restore, arguments.comment);
  auto* const scope = restore.add_option_group("scope")->require_option(1, 2);
  auto* const zone = scope->add_option("--zone", arguments.zones, "These zones, in this order");
  auto* const all =
      scope->add_flag("--all", arguments.is_for_all, "Every zone, in reverse shed priority")
          ->excludes(zone);
  auto* const load =
      scope->add_option("--mw", arguments.load_mw, "Up to this load, in reverse shed priority")
          ->check(CLI::Range(0.001, 1e7))
          ->excludes(all);
  auto* const feeder = scope->add_option("--feeder", arguments.feeders, "Only these feeders")
                           ->excludes(zone, all, load);
  auto* const preview = restore.add_flag("--preview", arguments.is_preview,
                                         "Show the reserve and the feeders, and close nothing");
  scope
      ->add_option("--confirm", arguments.confirmed_feeders,
                   "Only these feeders of `unproven`, each as FEEDER or FEEDER@OPENING, on which "
                   "no crew works")
      ->excludes(zone, all, load, feeder, preview);
  scope
      ->add_option("--force", arguments.forced_feeders,
                   "Only these feeders, even if the pickup of one exceeds a step")
      ->excludes(zone, all, load, feeder, preview);
  restore.add_option("--interval-s", arguments.interval_s, "The wait between zones")
      ->check(CLI::Range(0, 3600))
      ->capture_default_str();
  restore.add_flag("-y,--yes", arguments.is_confirmed,
                   "Do not ask, with --mw, --feeder, --confirm or --force");

  add_command(app, "reserve", "Show the reserve and the shed feeders", session, show_reserve);
  add_command(app, "unproven", "List the shed feeders that close only on a confirmation", session,
              list_unproven_openings);
}

}  // namespace ras::rasctl
