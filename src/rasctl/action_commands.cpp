#include <unistd.h>

#include <iostream>
#include <ranges>
#include <thread>

#include "rasctl/command.hpp"
#include "rasctl/event_text.hpp"

namespace ras::rasctl {
namespace {

constexpr double test_timeout_s = 5;
constexpr double trip_deadline_ms = 100;

struct ActionArguments {
  /// Contingencies, zones or alarm keys.
  std::vector<std::string> subjects;
  double load_mw = 0;
  double interval_s = 30;
  bool is_for_all = false;
  bool is_confirmed = false;
  std::string comment;
};

void confirm_action(const ActionArguments& arguments, const std::string& question) {
  if (arguments.is_confirmed) {
    return;
  }
  if (::isatty(STDIN_FILENO) == 0) {
    throw InputError("give --yes to confirm: {}", question);
  }
  fmt::print(stderr, "{} Type yes: ", question);
  if (std::string answer; !std::getline(std::cin, answer) || answer != "yes") {
    throw CommandError(ExitStatus::failure, "cancelled");
  }
}

bool is_test_complete(const Json& event) {
  return !event.is_null() && event.at("is_acknowledged") == true &&
         std::ranges::none_of(event.at("targets"), [](const Json& target) {
           return target.at("command_delay_ms").is_null();
         });
}

void run_functional_test(Session& session, const ActionArguments& arguments) {
  Connection& connection = session.get_connection();
  const Json body{{"contingency", session.resolve_contingency(arguments.subjects.front())},
                  {"comment", arguments.comment}};
  const std::string id = connection.send_json("POST", "/functional-tests", body).at("event_id");
  const Json event = poll_until(
      test_timeout_s, [&] { return connection.find_json("/events/" + id).value_or(Json()); },
      is_test_complete);
  if (event.is_null()) {
    throw CommandError(ExitStatus::failure,
                       fmt::format("no detector started test {} within {} s", id, test_timeout_s));
  }
  const Json& latency_ms = event.at("latency_ms");
  const bool is_passed =
      is_test_complete(event) && (latency_ms.is_null() || latency_ms <= trip_deadline_ms);
  session.print_result(event, [&](const Json&) {
    print_event_report(session.get_grid(), event, arguments.is_for_all);
    fmt::print("{}\n", is_passed ? "PASSED" : "FAILED");
  });
  session.exit_status = is_passed ? ExitStatus::success : ExitStatus::failure;
}

void shed_load(Session& session, const ActionArguments& arguments) {
  Json body{{"load_mw", arguments.load_mw}, {"comment", arguments.comment}};
  std::string area = "the whole grid";
  if (!arguments.subjects.empty()) {
    const ZoneId zone = session.resolve_zone(arguments.subjects.front());
    body["zone"] = zone;
    area = "zone " + session.get_grid().zones[zone].name;
  }
  confirm_action(arguments,
                 fmt::format("Open breakers to shed {} MW in {}?", arguments.load_mw, area));
  const Json result = session.get_connection().send_json("POST", "/manual-sheds", body);
  session.print_result(result, [](const Json& shed) {
    fmt::print("Ordered {} feeders open: {} MW.\n", shed.at("feeders").size(),
               format_decimal(shed.at("load_mw")));
  });
}

/// The zones that have shed feeders. Those that are shed last are restored first.
std::vector<ZoneId> list_zones_to_restore(Session& session) {
  const Json document = session.get_connection().fetch_json("/zones");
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

void restore_load(Session& session, const ActionArguments& arguments) {
  std::vector<ZoneId> zones =
      arguments.is_for_all ? list_zones_to_restore(session) : std::vector<ZoneId>{};
  for (const std::string& zone : arguments.subjects) {
    zones.push_back(session.resolve_zone(zone));
  }
  if (zones.empty() && !session.options.is_json) {
    fmt::print("No feeder is shed.\n");
  }
  for (const ZoneId& zone : zones) {
    if (&zone != &zones.front()) {
      std::this_thread::sleep_for(std::chrono::duration<double>(arguments.interval_s));
    }
    Json stage = session.get_connection().send_json(
        "POST", "/restorations", {{"zone", zone}, {"comment", arguments.comment}});
    stage["zone"] = zone;
    session.print_result(stage, [&](const Json&) {
      fmt::print("Zone {}: ordered {} feeders closed.\n",
                 format_value(session.get_grid().zones[zone].name), stage.at("feeders").size());
    });
    std::fflush(stdout);
  }
}

void list_alarms(Session& session) {
  session.print_result(
      session.get_connection().fetch_json("/alarms").at("items"), [](const Json& items) {
        TextTable table({"KEY", "RAISED", "ACKNOWLEDGED BY", "DETAIL"});
        for (const Json& alarm : items) {
          const Json& acknowledgement = alarm.at("acknowledgement");
          table.add_row({alarm.at("key"), format_time(alarm.at("raised_at_us")),
                         acknowledgement.is_null() ? Json() : acknowledgement.at("user"),
                         alarm.at("detail")});
        }
        table.print("No alarm is active.");
      });
}

void acknowledge_alarms(Session& session, const ActionArguments& arguments) {
  for (const std::string& key : arguments.subjects) {
    const Json body{{"key", key}, {"comment", arguments.comment}};
    session.print_result(
        session.get_connection().send_json("POST", "/alarm-acknowledgements", body),
        [&](const Json&) { fmt::print("Acknowledged {}.\n", key); });
  }
}

void override_recovery(Session& session, const ActionArguments& arguments) {
  if (session.get_connection().get_clients().size() != 1) {
    throw InputError("give --controller, or one --url: an override applies to one controller");
  }
  const Json controller = session.get_connection().fetch_json("/status").at("controller");
  confirm_action(arguments, fmt::format("End the recovery of controller {}, and lose commits if "
                                        "its disk is old?",
                                        controller.dump()));
  const Json body{{"controller", controller}, {"comment", arguments.comment}};
  session.print_result(
      session.get_connection().send_json("POST", "/recovery-overrides", body),
      [&](const Json&) { fmt::print("Controller {} ends its recovery.\n", controller.dump()); });
}

void list_actions(Session& session, const ListArguments& arguments) {
  session.print_result(session.get_connection().fetch_items("/actions", arguments.limit),
                       [](const Json& items) {
                         TextTable table({"TIME", "USER", "ACTION", "COMMENT"});
                         for (const Json& action : items) {
                           table.add_row({format_time(action.at("time_us")), action.at("user"),
                                          action.at("description"), action.at("comment")});
                         }
                         table.print();
                       });
}

auto add_action(CLI::App& parent, const char* name, const char* description, Session& session,
                void (*run)(Session&, const ActionArguments&)) {
  auto added = add_command(parent, name, description, session, run);
  add_comment_option(added.first, added.second.comment);
  return added;
}

}  // namespace

void add_action_commands(CLI::App& app, Session& session) {
  CLI::App& alarms = add_group(app, "alarms", "List and acknowledge alarms");
  add_command(alarms, "list", "List the active alarms", session, list_alarms);
  auto [acknowledge, acknowledge_arguments] =
      add_action(alarms, "acknowledge", "Acknowledge alarms", session, acknowledge_alarms);
  acknowledge.add_option("keys", acknowledge_arguments.subjects, "From `alarms list`")->required();

  auto [test, test_arguments] =
      add_action(app, "test", "Time a contingency's whole path, and open no breaker", session,
                 run_functional_test);
  test.add_option("contingency", test_arguments.subjects)->expected(1)->required();
  test.add_flag("--all", test_arguments.is_for_all, "List every target");

  auto [shed, shed_arguments] = add_action(app, "shed", "Open feeders by MW", session, shed_load);
  shed.add_option("load_mw", shed_arguments.load_mw)->check(CLI::PositiveNumber)->required();
  shed.add_option("--zone", shed_arguments.subjects, "Default: the whole grid")->expected(1);
  shed.add_flag("-y,--yes", shed_arguments.is_confirmed, "Do not ask");

  auto [restore, restore_arguments] =
      add_action(app, "restore", "Reclose shed feeders, one zone at a time", session, restore_load);
  auto* const scope = restore.add_option_group("scope")->require_option(1);
  scope->add_option("--zone", restore_arguments.subjects, "These zones, in this order");
  scope->add_flag("--all", restore_arguments.is_for_all, "Every zone, in reverse shed priority");
  restore.add_option("--interval-s", restore_arguments.interval_s, "The wait between zones")
      ->check(CLI::Range(0, 3600))
      ->capture_default_str();

  auto [recovery, recovery_arguments] =
      add_action(app, "recovery-override", "End a controller's recovery without enough peers",
                 session, override_recovery);
  recovery.get_option("--comment")->required();
  recovery.add_flag("-y,--yes", recovery_arguments.is_confirmed, "Do not ask");

  add_list_command(app, "actions", "List what operators have done", session, list_actions);
}

}  // namespace ras::rasctl
