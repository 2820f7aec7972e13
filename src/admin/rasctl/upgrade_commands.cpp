#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

struct UpgradeArguments {
  std::optional<double> timeout_s;
  bool ignores_silent_nodes = false;
  bool is_confirmed = false;
  std::string comment;
};

void print_upgrade(const Json& upgrade) {
  TextTable table;
  table.add_row({"Upgrade", upgrade.at("state")});
  table.add_row({"Format level", upgrade.at("format_level")});
  table.add_row({"Supported level", upgrade.at("supported_format_level")});
  table.add_row({"Rollback", upgrade.at("state") == "finished" ? "not possible" : "possible"});
  if (const Json& hold = upgrade.at("hold"); !hold.is_null()) {
    table.add_row({"Held by",
                   fmt::format("{} at {}: {}", format_value(hold.at("user")),
                               format_time(hold.at("time_us")), format_value(hold.at("comment")))});
  }
  if (!upgrade.at("finishes_at_us").is_null()) {
    table.add_row({"Finishes at", format_time(upgrade.at("finishes_at_us"))});
  }
  table.add_row({"On the previous release", upgrade.at("outdated_nodes")});
  table.add_row({"Silent", upgrade.at("silent_nodes")});
  table.print();
}

void show_upgrade(Session& session, const UpgradeArguments& arguments) {
  const auto is_finished = [](const Json& upgrade) { return upgrade.at("state") == "finished"; };
  const Json upgrade = poll_until(
      arguments.timeout_s.value_or(0),
      [&] { return session.get_connection().fetch_json("/upgrade"); }, is_finished);
  session.print_result(upgrade, print_upgrade);
  if (arguments.timeout_s && !is_finished(upgrade)) {
    session.exit_status = ExitStatus::failure;
  }
}

void hold_upgrade(Session& session, const UpgradeArguments& arguments) {
  session.print_result(session.get_connection().send_json("POST", "/upgrade/hold",
                                                          Json{{"comment", arguments.comment}}),
                       print_upgrade);
}

void finish_upgrade(Session& session, const UpgradeArguments& arguments) {
  confirm_action(arguments.is_confirmed, "Finish the upgrade, so that no node can be rolled back?");
  const Json body{{"ignore_silent_nodes", arguments.ignores_silent_nodes},
                  {"comment", arguments.comment}};
  session.print_result(session.get_connection().send_json("POST", "/upgrade/finish", body),
                       print_upgrade);
}

}  // namespace

void add_upgrade_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "upgrade", "Follow, hold or finish an upgrade of the software");
  auto [status, status_arguments] =
      add_command(group, "status", "Show the format level, and the nodes that it waits for",
                  session, show_upgrade);
  status
      .add_option("--wait", status_arguments.timeout_s,
                  "Wait this many seconds for the upgrade to finish; exit 1 otherwise")
      ->check(CLI::Range(0, 3600));
  auto [hold, hold_arguments] = add_command(
      group, "hold", "Keep a rollback possible until `upgrade finish`", session, hold_upgrade);
  add_comment_option(hold, hold_arguments.comment);
  auto [finish, finish_arguments] = add_command(
      group, "finish", "Raise the format level now, which ends rollback", session, finish_upgrade);
  add_comment_option(finish, finish_arguments.comment);
  finish.add_flag("--ignore-silent-nodes", finish_arguments.ignores_silent_nodes,
                  "Do not wait for nodes that are down; upgrade them before they return");
  finish.add_flag("-y,--yes", finish_arguments.is_confirmed, "Do not ask");
}

}  // namespace ras::rasctl
