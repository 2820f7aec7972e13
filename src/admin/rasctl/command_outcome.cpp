#include "admin/rasctl/command_outcome.hpp"

#include "grid/element_names.hpp"

namespace ras::rasctl {
namespace {

constexpr double outcome_timeout_s = 40;
/// A restoration that closes in steps takes minutes.
constexpr double restoration_timeout_s = 900;

bool has_command_ended(const Json& command) {
  return command.at("state") != "in_progress" && command.at("state") != "waiting";
}

bool has_listed_feeder(const Json& command, const std::string& list, FeederId feeder) {
  const auto feeders = command.find(list);
  return feeders != command.end() &&
         std::find(feeders->begin(), feeders->end(), feeder) != feeders->end();
}

std::string describe_state(const Json& command) {
  return command.at("state") == "waiting"
             ? "waiting until " + format_time(command.at("expires_at_us"))
             : format_value(command.at("state"));
}

}  // namespace

bool is_outcome_open(const Json& command) {
  const Json& state = command.at("state");
  if (state == "completed" || (command.at("kind") == "functional_test" && state == "failed")) {
    return false;
  }
  // A controller of the previous release has no final state but `completed`, and no expires_at_us.
  // A slow breaker can still complete a partial shed.
  const bool is_final = state == "failed" || state == "cancelled" ||
                        (state == "partial" && command.at("kind") == "restoration");
  return !is_final || !command.contains("expires_at_us");
}

void wait_for_outcome(Session& session, Json& reply, std::string_view expected_state) {
  Json& command = reply.at("command");
  const std::string id = command.at("command_id").dump();
  if (!has_command_ended(command)) {
    session.get_connection().require_current_reads();
    std::string wait_reason;
    const auto fetch_command = [&] {
      Json polled = session.get_connection().fetch_json("/commands/" + id);
      // The figures in a reason change with each table.
      std::string reason = polled.at("message");
      std::erase_if(reason, [](unsigned char character) { return std::isdigit(character) != 0; });
      if (polled.at("state") == "waiting" && std::exchange(wait_reason, reason) != reason) {
        fmt::print(stderr, "rasctl: command {} is {}: {}. `rasctl cancel {}` stops it.\n", id,
                   describe_state(polled), format_value(polled.at("message")), id);
      }
      return polled;
    };
    try {
      command = poll_until(
          command.at("kind") == "restoration" ? restoration_timeout_s : outcome_timeout_s,
          fetch_command, has_command_ended);
    } catch (const CommandError& error) {
      fmt::print(stderr, "rasctl: {}\n", error.what());
    }
  }
  if (is_outcome_open(command)) {
    fmt::print(stderr,
               "rasctl: the outcome is unknown. The command is committed, and may still take "
               "effect: check `rasctl command {}` before repeating it.\n",
               id);
    session.exit_status = ExitStatus::unavailable;
  } else if (command.at("state") != expected_state) {
    // ExitStatus::failure would say that no breaker can have operated.
    session.exit_status =
        command.at("kind") == "functional_test" ? ExitStatus::failure : ExitStatus::unavailable;
  }
}

std::string summarize_command(const Json& command, bool is_provisional) {
  const std::string message = command.at("message");
  const bool is_test = command.at("kind") == "functional_test";
  const std::size_t unit_count = command.value("operated_units", Json::array()).size();
  return fmt::format("{}: {} feeders {}{}{}{}{}{}",
                     is_provisional ? "outcome unknown" : describe_state(command),
                     command.at("operated_feeders").size(),
                     unit_count > 0 ? fmt::format("and {} units ", unit_count) : "",
                     is_test ? "on time" : "operated", is_provisional ? " so far" : "",
                     is_test ? "" : fmt::format(", {} MW", format_decimal(command.at("actual_mw"))),
                     message.empty() ? "" : "; ", message);
}

void print_command(Session& session, const Json& command, bool is_provisional) {
  fmt::print("Command {} {}.\n", command.at("command_id").dump(),
             format_value(summarize_command(command, is_provisional)));
  for (const std::string kind : {"failed", "unconfirmed"}) {
    for (const std::uint32_t unit : command.value(kind + "_units", Json::array())) {
      fmt::print(
          "  {}: {}\n", kind,
          format_value(get_element_name(session.get_grid(), {ElementKind::generator, unit})));
    }
    for (const FeederId feeder : command.at(kind + "_feeders")) {
      const std::string label =
          has_listed_feeder(command, "unproven_feeders", feeder)    ? "needs --confirm"
          : has_listed_feeder(command, "oversized_feeders", feeder) ? "needs --force"
          : is_provisional && kind == "failed"                      ? "not operated"
          : !has_command_ended(command) && kind == "unconfirmed"    ? "pending"
                                                                    : kind;
      fmt::print("  {}: {} ({})\n", label,
                 format_value(get_element_name(session.get_grid(), {ElementKind::feeder, feeder})),
                 feeder);
    }
  }
}

void print_outcome(Session& session, const Json& reply) {
  print_command(session, reply.at("command"), is_outcome_open(reply.at("command")));
}

}  // namespace ras::rasctl
