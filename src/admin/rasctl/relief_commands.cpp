#include <fmt/core.h>

#include "admin/rasctl/command_outcome.hpp"
#include "admin/rasctl/text_table.hpp"
#include "base/errors.hpp"

namespace ras::rasctl {
namespace {

struct ReliefArguments {
  bool is_confirmed = false;
  std::string comment;
};

std::string describe_overloads(const Json& overloads) {
  std::string text;
  for (const Json& overload : overloads) {
    text += fmt::format("{}{} at {}%", text.empty() ? "" : ", ", format_value(overload.at("name")),
                        format_decimal(overload.at("loading_percent")));
  }
  return text;
}

std::string describe_proposal(const Json& proposal) {
  if (proposal.at("overloads").empty()) {
    return "No overload needs an operator.\n";
  }
  const std::string overloads = describe_overloads(proposal.at("overloads"));
  if (proposal.at("feeders").empty()) {
    return fmt::format("Overloaded: {}.\nNo feeder can relieve that now.\n", overloads);
  }
  return fmt::format("Overloaded: {}.\nProposed: {} MW on {}.\n{}", overloads,
                     format_decimal(proposal.at("load_mw")),
                     format_value(proposal.at("feeder_names")),
                     proposal.at("is_sufficient") ? "" : "That does not end every overload.\n");
}

void show_proposal(Session& session) {
  session.print_result(session.get_connection().fetch_json("/relief-proposal"),
                       [](const Json& proposal) { fmt::print("{}", describe_proposal(proposal)); });
}

void shed_proposal(Session& session, const ReliefArguments& arguments) {
  session.get_connection().require_current_reads();
  const Json proposal = session.get_connection().fetch_json("/relief-proposal");
  fmt::print(stderr, "{}", describe_proposal(proposal));
  if (proposal.at("feeders").empty()) {
    throw InputError("no feeder is proposed, so nothing was shed");
  }
  confirm_action(arguments.is_confirmed, "Open their breakers?");
  Json shed = session.get_connection().send_json("POST", "/manual-sheds",
                                                 {{"load_mw", proposal.at("load_mw")},
                                                  {"feeders", proposal.at("feeders")},
                                                  {"is_relief", true},
                                                  {"comment", arguments.comment}});
  wait_for_outcome(session, shed);
  session.print_result(shed, [&](const Json&) { print_outcome(session, shed); });
}

void list_loop_actions(Session& session, const ListArguments& arguments) {
  session.print_result(
      session.get_connection().fetch_items("/loop-actions", arguments.limit),
      [](const Json& items) {
        TextTable table({"ID", "ISSUED", "CAUSE", "PLANNED MW", "TRIPPED MW", "UNITS", "EVIDENCE"});
        for (const Json& item : items) {
          Json units = Json::array();
          for (const Json& target : item.at("unit_targets")) {
            units.push_back(
                fmt::format("{} {}", target.at("unit").dump(), format_value(target.at("status"))));
          }
          table.add_row(
              {item.at("action_id"), format_time(item.at("issued_at_us")), item.at("cause"),
               format_decimal(item.at("planned_mw")), format_decimal(item.at("tripped_mw")), units,
               item.at("replaced_event_id").is_null()
                   ? describe_overloads(item.at("overloads"))
                   : fmt::format("{} failed targets of event {}",
                                 item.at("failed_feeders").size() + item.at("failed_units").size(),
                                 format_value(item.at("replaced_event_id")))});
        }
        table.print("No loop has acted.");
      });
}

}  // namespace

void add_relief_commands(CLI::App& app, Session& session) {
  add_list_command(app, "loop-actions", "List the controllers' replacements and relief", session,
                   list_loop_actions);
  CLI::App& relief = add_group(app, "relief", "Relieve an overload that needs more than the entry");
  add_command(relief, "show", "Show the overloads and the proposed feeders", session,
              show_proposal);
  auto [shed, arguments] =
      add_command(relief, "shed", "Shed the proposed feeders", session, shed_proposal);
  shed.add_flag("-y,--yes", arguments.is_confirmed, "Do not ask");
  add_comment_option(shed, arguments.comment);
}

}  // namespace ras::rasctl
