#include <fmt/core.h>

#include "admin/rasctl/command.hpp"
#include "admin/rasctl/text_table.hpp"

namespace ras::rasctl {
namespace {

struct ClearanceArguments {
  std::vector<std::string> feeders;
  std::string comment;
};

void list_breaker_failures(Session& session) {
  session.print_result(
      session.get_connection().fetch_json("/breaker-failures").at("items"), [](const Json& items) {
        TextTable table({"FEEDER", "NAME", "FAILED"});
        for (const Json& item : items) {
          table.add_row({item.at("feeder"), item.at("name"), format_time(item.at("failed_at_us"))});
        }
        table.print("No breaker has failed.");
      });
}

void clear_breaker_failures(Session& session, const ClearanceArguments& arguments) {
  Json feeders = Json::array();
  for (const std::string& feeder : arguments.feeders) {
    feeders.push_back(session.resolve_feeder(feeder));
  }
  const Json body{{"feeders", feeders}, {"comment", arguments.comment}};
  session.print_result(session.get_connection().send_json("POST", "/breaker-clearances", body),
                       [&](const Json& reply) {
                         for (const FeederId feeder : reply.at("feeders")) {
                           fmt::print("Cleared {}.\n",
                                      format_value(session.get_grid().feeders.at(feeder).name));
                         }
                       });
}

}  // namespace

void add_breaker_commands(CLI::App& app, Session& session) {
  CLI::App& breakers = add_group(app, "breakers", "List and clear the breakers that have failed");
  add_command(breakers, "list", "List the breakers that have failed to open", session,
              list_breaker_failures);
  auto [clear, arguments] = add_command(breakers, "clear", "Arm repaired breakers again", session,
                                        clear_breaker_failures);
  clear.add_option("feeders", arguments.feeders, "From `breakers list`")->required();
  add_comment_option(clear, arguments.comment);
}

}  // namespace ras::rasctl
