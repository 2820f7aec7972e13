#include <ranges>
#include <thread>

#include "admin/rasctl/command.hpp"
#include "admin/rasctl/event_text.hpp"
#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

constexpr double outcome_timeout_s = 40;
/// A restoration that closes in steps takes minutes.
constexpr double restoration_timeout_s = 900;

struct ActionArguments {
  /// Contingencies, zones or alarm keys.
  std::vector<std::string> subjects;
  std::uint64_t command_id = 0;
  double load_mw = 0;
  double interval_s = 30;
  bool is_for_all = false;
  bool is_confirmed = false;
  std::string comment;
};

/// A restoration keeps trying after it has been reported as failed, and late evidence can change
/// any shed that has not completed. A test that has found a fault is a failed check.
bool is_outcome_open(const Json& command) {
  const Json& state = command.at("state");
  return state != "completed" && (command.at("kind") != "functional_test" || state != "failed");
}

/// Replaces the reply's command with its outcome, and fails the session unless it has completed.
void wait_for_outcome(Session& session, Json& reply) {
  Json& command = reply.at("command");
  const auto has_ended = [](const Json& polled) { return polled.at("state") != "in_progress"; };
  if (!has_ended(command)) {
    const std::string path = "/commands/" + command.at("command_id").dump();
    session.get_connection().require_current_reads();
    try {
      command = poll_until(
          command.at("kind") == "restoration" ? restoration_timeout_s : outcome_timeout_s,
          [&] { return session.get_connection().fetch_json(path); }, has_ended);
    } catch (const CommandError& error) {
      fmt::print(stderr, "rasctl: {}\n", error.what());
    }
  }
  if (is_outcome_open(command)) {
    fmt::print(stderr,
               "rasctl: the outcome is unknown. The command is committed, and may still take "
               "effect: check `rasctl command {}` before repeating it.\n",
               command.at("command_id").dump());
    session.exit_status = ExitStatus::unavailable;
  } else if (command.at("state") != "completed") {
    session.exit_status = ExitStatus::failure;
  }
}

/// With is_provisional, it states what has operated so far, and no result.
std::string summarize_command(const Json& command, bool is_provisional = false) {
  const std::string message = command.at("message");
  return fmt::format("{}: {} feeders {}{}, {} MW{}{}",
                     is_provisional ? "outcome unknown" : format_value(command.at("state")),
                     command.at("operated_feeders").size(),
                     command.at("kind") == "functional_test" ? "on time" : "operated",
                     is_provisional ? " so far" : "", format_decimal(command.at("actual_mw")),
                     message.empty() ? "" : "; ", message);
}

void print_command(Session& session, const Json& command, bool is_provisional) {
  fmt::print("Command {} {}.\n", command.at("command_id").dump(),
             format_value(summarize_command(command, is_provisional)));
  for (const std::string kind : {"failed", "unconfirmed"}) {
    for (const FeederId feeder : command.at(kind + "_feeders")) {
      fmt::print("  {}: {} ({})\n", is_provisional && kind == "failed" ? "not operated" : kind,
                 format_value(get_element_name(session.get_grid(), {ElementKind::feeder, feeder})),
                 feeder);
    }
  }
}

/// For a reply that wait_for_outcome has updated.
void print_outcome(Session& session, const Json& reply) {
  print_command(session, reply.at("command"), is_outcome_open(reply.at("command")));
}

void show_command(Session& session, const ActionArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_json(fmt::format("/commands/{}", arguments.command_id)),
      [&](const Json& command) { print_command(session, command, false); });
}

void run_functional_test(Session& session, const ActionArguments& arguments) {
  Connection& connection = session.get_connection();
  const Json body{{"contingency", session.resolve_contingency(arguments.subjects.front())},
                  {"comment", arguments.comment}};
  Json test = connection.send_json("POST", "/functional-tests", body);
  wait_for_outcome(session, test);
  const auto event = connection.find_json("/events/" + test.at("event_id").get<std::string>());
  test.update(event.value_or(Json::object()));
  session.print_result(test, [&](const Json&) {
    if (event) {
      print_event_report(*event, arguments.is_for_all);
    }
    print_outcome(session, test);
    if (!is_outcome_open(test.at("command"))) {
      fmt::print("{}\n", session.exit_status == ExitStatus::success ? "PASSED" : "FAILED");
    }
  });
}

void shed_load(Session& session, const ActionArguments& arguments) {
  Json body{{"load_mw", arguments.load_mw}, {"comment", arguments.comment}};
  std::string area = "the whole grid";
  if (!arguments.subjects.empty()) {
    const ZoneId zone = session.resolve_zone(arguments.subjects.front());
    body["zone"] = zone;
    area = session.get_grid().zones[zone].name;
  }
  confirm_action(arguments.is_confirmed,
                 fmt::format("Open breakers to shed {} MW in {}?", arguments.load_mw, area));
  Json shed = session.get_connection().send_json("POST", "/manual-sheds", body);
  wait_for_outcome(session, shed);
  shed["feeders"] = shed.at("command").at("operated_feeders");
  shed["load_mw"] = shed.at("command").at("actual_mw");
  session.print_result(shed, [&](const Json&) { print_outcome(session, shed); });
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

void restore_load(Session& session, const ActionArguments& arguments) {
  session.get_connection().require_current_reads();
  const Json initial_state = session.get_connection().fetch_json("/zones");
  const Json& shed_revision = initial_state.at("shed_revision");
  std::vector<ZoneId> zones =
      arguments.is_for_all ? list_zones_to_restore(initial_state) : std::vector<ZoneId>{};
  for (const std::string& zone : arguments.subjects) {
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

void list_alarms(Session& session) {
  session.print_result(
      session.get_connection().fetch_json("/alarms").at("items"), [](const Json& items) {
        TextTable table({"KEY", "SEVERITY", "RAISED", "ACKNOWLEDGED BY", "DETAIL"});
        for (const Json& alarm : items) {
          const Json& acknowledgement = alarm.at("acknowledgement");
          table.add_row({alarm.at("key"), alarm.at("severity"),
                         format_time(alarm.at("raised_at_us")),
                         acknowledgement.is_null() ? Json() : acknowledgement.at("user"),
                         alarm.at("detail")});
        }
        table.print("No alarm is active.");
      });
}

void show_alarms(Session& session, const ActionArguments& arguments) {
  const Json items = session.get_connection().fetch_json("/alarms").at("items");
  for (const std::string& key : arguments.subjects) {
    const auto match = std::find_if(items.begin(), items.end(),
                                    [&](const Json& alarm) { return alarm.at("key") == key; });
    if (match == items.end()) {
      throw InputError("alarm {} is not active", key);
    }
    session.print_result(*match, [&](const Json& alarm) {
      fmt::print("{} ({}): {}\n", key, format_value(alarm.at("severity")),
                 format_value(alarm.at("detail")));
      for (const Json& element : alarm.at("elements")) {
        fmt::print("  {}\n", format_value(element.at("name")));
      }
      fmt::print("\n{}", alarm.at("runbook").get<std::string>());
    });
  }
}

void acknowledge_alarms(Session& session, const ActionArguments& arguments) {
  session.get_connection().require_current_reads();
  const Json items = session.get_connection().fetch_json("/alarms?allow_stale=false").at("items");
  for (const std::string& key : arguments.subjects) {
    if (std::ranges::none_of(items, [&](const Json& alarm) { return alarm.at("key") == key; })) {
      throw CommandError(ExitStatus::failure,
                         fmt::format("alarm {} is not active; nothing was acknowledged", key));
    }
  }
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
  confirm_action(arguments.is_confirmed,
                 fmt::format("End the recovery of controller {}, and lose commits if "
                             "its disk is old?",
                             controller.dump()));
  const Json body{{"controller", controller}, {"comment", arguments.comment}};
  session.print_result(
      session.get_connection().send_json("POST", "/recovery-overrides", body),
      [&](const Json&) { fmt::print("Controller {} ends its recovery.\n", controller.dump()); });
}

void list_actions(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/actions", arguments.limit), [](const Json& items) {
        TextTable table({"TIME", "USER", "ACTION", "COMMAND", "RESULT", "COMMENT"});
        for (const Json& action : items) {
          const Json& command = action.at("command");
          table.add_row({format_time(action.at("time_us")), action.at("user"),
                         action.at("description"),
                         command.is_null() ? Json() : command.at("command_id"),
                         command.is_null() ? Json() : Json(summarize_command(command)),
                         action.at("comment")});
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
  auto [show, show_arguments] =
      add_command(alarms, "show", "Show an alarm's elements and runbook", session, show_alarms);
  show.add_option("keys", show_arguments.subjects, "From `alarms list`")->required();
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

  auto [command, command_arguments] =
      add_command(app, "command", "Show what the breakers did for a shed, restoration or test",
                  session, show_command);
  command.add_option("command_id", command_arguments.command_id, "From `actions`")->required();

  add_list_command(app, "actions", "List what operators have done", session, list_actions);
}

}  // namespace ras::rasctl
