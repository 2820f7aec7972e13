#include "admin/rasctl/command_outcome.hpp"
#include "admin/rasctl/event_text.hpp"

namespace ras::rasctl {
namespace {

struct ActionArguments {
  /// Contingencies, zones or alarm keys.
  std::vector<std::string> subjects;
  std::uint64_t command_id = 0;
  double load_mw = 0;
  bool is_for_all = false;
  bool is_confirmed = false;
  bool is_preview = false;
  std::string comment;
};

void show_command(Session& session, const ActionArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_json(fmt::format("/commands/{}", arguments.command_id)),
      [&](const Json& command) { print_command(session, command); });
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

std::string describe_shed_preview(const GridModel& grid, const Json& preview) {
  const Json& feeders = preview.at("feeders");
  std::string text;
  for (std::size_t index = 0; index < feeders.size(); ++index) {
    text +=
        fmt::format("  {} ({}): {} MW\n", grid.feeders.at(feeders[index]).name,
                    feeders[index].dump(), format_decimal(preview.at("feeder_loads_mw").at(index)));
  }
  return fmt::format("{}These {} feeders carry {} MW.\n", text, feeders.size(),
                     format_decimal(preview.at("load_mw")));
}

void shed_load(Session& session, const ActionArguments& arguments) {
  Json body{{"load_mw", arguments.load_mw}};
  std::string area = "the whole grid";
  if (!arguments.subjects.empty()) {
    const ZoneId zone = session.resolve_zone(arguments.subjects.front());
    body["zone"] = zone;
    area = session.get_grid().zones[zone].name;
  }
  if (arguments.is_preview || !arguments.is_confirmed) {
    const Json preview = session.get_connection().send_json("POST", "/manual-sheds/preview", body);
    const std::string text = describe_shed_preview(session.get_grid(), preview);
    if (arguments.is_preview) {
      session.print_result(preview, [&](const Json&) { fmt::print("{}", text); });
      return;
    }
    fmt::print(stderr, "{}", text);
    confirm_action(false, fmt::format("Open their breakers to shed {} MW in {}?",
                                      format_decimal(preview.at("load_mw")), area));
    body["feeders"] = preview.at("feeders");
  }
  body["comment"] = arguments.comment;
  Json shed = session.get_connection().send_json("POST", "/manual-sheds", body);
  wait_for_outcome(session, shed);
  shed["feeders"] = shed.at("command").at("operated_feeders");
  shed["load_mw"] = shed.at("command").at("actual_mw");
  session.print_result(shed, [&](const Json&) { print_outcome(session, shed); });
}

void cancel_command(Session& session, const ActionArguments& arguments) {
  Json reply = session.get_connection().send_json(
      "POST", "/cancellations",
      {{"command_id", arguments.command_id}, {"comment", arguments.comment}});
  wait_for_outcome(session, reply, "cancelled");
  session.print_result(reply, [&](const Json&) { print_command(session, reply.at("command")); });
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
  shed.add_flag("--preview", shed_arguments.is_preview, "List the feeders and MW; open nothing");
  shed.add_flag("-y,--yes", shed_arguments.is_confirmed, "Do not ask");

  add_restoration_commands(app, session);

  auto [cancel, cancel_arguments] = add_action(
      app, "cancel", "Stop a restoration or a shed that has not ended", session, cancel_command);
  cancel.add_option("command_id", cancel_arguments.command_id, "From `actions`")->required();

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
