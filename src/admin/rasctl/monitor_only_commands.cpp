#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

struct SwitchArguments {
  double timeout_s = 0;
  bool is_confirmed = false;
  std::string comment;
};

/// Several tables and heartbeats.
constexpr double default_change_timeout_s = 20;

bool is_confirmed(const Json& state) {
  return state.at("unconfirmed_substations").empty();
}

std::string describe_position(const Json& state) {
  if (state.at("is_monitor_only") == true) {
    return is_confirmed(state) ? "ON: every output is blocked"
                               : "ON, but UNCONFIRMED: breakers may still open";
  }
  return is_confirmed(state) ? "off: the scheme operates breakers"
                             : "off, but UNCONFIRMED: outputs may still be blocked";
}

void print_switch(const Json& state) {
  TextTable table;
  table.add_row({"Monitor-only", describe_position(state)});
  const Json& author = state.at("changed_by");
  table.add_row(
      {"Set", author.is_null()
                  ? "at provisioning"
                  : fmt::format("by {} at {}{}{}", format_value(author.at("user")),
                                format_time(author.at("time_us")),
                                author.at("comment").get<std::string>().empty() ? "" : ": ",
                                format_value(author.at("comment")))});
  table.print();
  TextTable unconfirmed({"ID", "UNCONFIRMED SUBSTATION", "SILENT", "LAST STATED"});
  for (const Json& node : state.at("unconfirmed_substations")) {
    const Json& stated = node.at("is_monitor_only");
    unconfirmed.add_row({node.at("substation"), node.at("name"), node.at("is_silent"),
                         stated.is_null() ? "unknown"
                         : stated == true ? "on"
                                          : "off"});
  }
  fmt::print("\n");
  unconfirmed.print("Every substation has confirmed it.");
}

/// Prints the state and returns it.
Json wait_for_confirmations(Session& session, double timeout_s) {
  Json state = poll_until(
      timeout_s, [&] { return session.get_connection().fetch_json("/monitor-only"); },
      is_confirmed);
  session.print_result(state, print_switch);
  if (timeout_s > 0 && !is_confirmed(state)) {
    session.exit_status = ExitStatus::failure;
  }
  return state;
}

void show_switch(Session& session, const SwitchArguments& arguments) {
  if (arguments.timeout_s > 0) {
    session.get_connection().require_current_reads();
  }
  wait_for_confirmations(session, arguments.timeout_s);
}

template <bool is_monitor_only>
void set_switch(Session& session, const SwitchArguments& arguments) {
  confirm_action(arguments.is_confirmed,
                 is_monitor_only
                     ? "Block every output, so that the scheme no longer protects the grid?"
                     : "Release the outputs, so that the scheme opens breakers?");
  session.get_connection().send_json(
      "PUT", "/monitor-only",
      Json{{"is_monitor_only", is_monitor_only}, {"comment", arguments.comment}});
  session.get_connection().require_current_reads();
  if (wait_for_confirmations(session, arguments.timeout_s).at("is_monitor_only") !=
      is_monitor_only) {
    fmt::print(stderr, "error: another request has changed the switch since\n");
    session.exit_status = ExitStatus::failure;
  }
}

void add_wait_option(CLI::App& command, SwitchArguments& arguments) {
  command
      .add_option("--wait", arguments.timeout_s,
                  "Wait this many seconds for every substation to confirm; exit 1 otherwise")
      ->check(CLI::Range(0, 3600))
      ->capture_default_str();
}

void add_change_options(std::pair<CLI::App&, SwitchArguments&> change) {
  auto& [command, arguments] = change;
  arguments.timeout_s = default_change_timeout_s;
  add_wait_option(command, arguments);
  add_comment_option(command, arguments.comment);
  command.add_flag("-y,--yes", arguments.is_confirmed, "Do not ask");
}

}  // namespace

void add_monitor_only_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "monitor-only", "Block or release every output of the scheme");
  auto [status, arguments] = add_command(
      group, "status", "Show the switch, and the substations that have not confirmed it", session,
      show_switch);
  add_wait_option(status, arguments);
  add_change_options(add_command(group, "on", "Block the outputs, and record what would open",
                                 session, set_switch<true>));
  add_change_options(add_command(group, "off", "Release the outputs", session, set_switch<false>));
}

}  // namespace ras::rasctl
