#include <fmt/core.h>

#include "admin/rasctl/command.hpp"
#include "admin/rasctl/text_table.hpp"
#include "admin/registers/unit_register.hpp"
#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

struct ClearanceArguments {
  std::vector<std::string> feeders;
  std::vector<std::string> units;
  std::string comment;
};

void list_breaker_failures(Session& session) {
  const Json failures = session.get_connection().fetch_json("/breaker-failures");
  Json items = failures.at("items");
  std::ranges::copy(failures.value("unit_items", Json::array()), std::back_inserter(items));
  session.print_result(items, [](const Json& listed) {
    TextTable table({"FEEDER", "UNIT", "NAME", "FAILED"});
    for (const Json& item : listed) {
      table.add_row({item.value("feeder", Json()), item.value("unit", Json()), item.at("name"),
                     format_time(item.at("failed_at_us"))});
    }
    table.print("No breaker has failed.");
  });
}

void clear_breaker_failures(Session& session, const ClearanceArguments& arguments) {
  Json feeders = Json::array();
  for (const std::string& feeder : arguments.feeders) {
    feeders.push_back(session.resolve_feeder(feeder));
  }
  Json body{{"feeders", feeders}, {"comment", arguments.comment}};
  for (const std::string& unit : arguments.units) {
    body["units"].push_back(resolve_unit_argument(session.get_grid(), unit));
  }
  if (feeders.empty() && arguments.units.empty()) {
    throw InputError("name a feeder, or a unit with --unit");
  }
  session.print_result(
      session.get_connection().send_json("POST", "/breaker-clearances", body),
      [&](const Json& reply) {
        for (const FeederId feeder : reply.at("feeders")) {
          fmt::print("Cleared {}.\n", format_value(session.get_grid().feeders.at(feeder).name));
        }
        for (const std::uint32_t unit : reply.value("units", Json::array())) {
          fmt::print("Cleared {}.\n", format_value(get_element_name(
                                          session.get_grid(), {ElementKind::generator, unit})));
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
  clear.add_option("feeders", arguments.feeders, "From `breakers list`");
  clear.add_option("--unit", arguments.units, "A unit's ID or asset key; may be repeated")
      ->allow_extra_args(false);
  add_comment_option(clear, arguments.comment);
}

}  // namespace ras::rasctl
