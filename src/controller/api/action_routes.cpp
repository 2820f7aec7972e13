#include <thread>

#include "admin/accounts/secrets.hpp"
#include "controller/api/detection_document.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_idempotency_key_length = 100;
/// From the arrival of a manual shed until its reply, if it is still in progress.
constexpr Duration outcome_timeout = 9s;
constexpr Duration outcome_poll_interval = 50ms;

int get_failure_status(CommandStatus status) {
  switch (status) {
    case CommandStatus::invalid:
      return http_status::bad_request;
    case CommandStatus::conflict:
    case CommandStatus::refused:
      return http_status::conflict;
    default:
      return http_status::unavailable;
  }
}

std::optional<ZoneId> find_zone_member(const Context& context, const Request& request) {
  if (!request.has_member("zone")) {
    return std::nullopt;
  }
  return static_cast<ZoneId>(request.get_integer_member("zone", context.grid.zones.size() - 1));
}

/// A key names one request of one user: with another body, it is another request.
std::string make_request_id(const Request& request, const OperatorCommand& command) {
  if (request.idempotency_key.size() > max_idempotency_key_length) {
    throw InputError("Idempotency-Key is longer than {} bytes", max_idempotency_key_length);
  }
  if (request.idempotency_key.empty()) {
    return generate_secret(16);
  }
  return compute_mac(request.idempotency_key,
                     fmt::format("{} {} {}", request.user, command.index(), request.body.dump()));
}

Json read_command(const Context& context, const CommandResult& result) {
  const auto action = context.service.get_view()->history->find_command(result.command_id);
  return action ? convert_field_command(*action) : Json();
}

}  // namespace

CommandResult execute_command(Context& context, const Request& request, OperatorCommand command,
                              const std::string& rejection) {
  const std::string comment =
      request.has_member("comment") ? request.get_text_member("comment") : "";
  std::string request_id = make_request_id(request, command);
  if (!rejection.empty()) {
    command = RejectCommand{rejection};
  }
  const BlockingSection blocking;
  CommandResult result = context.service.execute_request({std::move(request_id),
                                                          {request.user, {}, comment},
                                                          std::move(command),
                                                          request.session_id,
                                                          request.credential});
  if (result.status != CommandStatus::committed) {
    throw HttpError(get_failure_status(result.status), "{}", result.message);
  }
  return result;
}

Reply list_actions(Context& /*context*/, const Request& request) {
  Paginator<OperatorAction> paginator(request);
  for (const auto& action : request.get_history().actions) {
    paginator.add_item(
        make_sort_key(action->attribution.time, std::hash<std::string>{}(action->request_id)),
        *action);
  }
  return paginator.make_page(convert_action);
}

Reply get_command(Context& /*context*/, const Request& request) {
  const std::uint64_t command_id =
      parse_integer(request.path_parameter, "command_id", 1, UINT64_MAX);
  const auto action = request.get_history().find_command(command_id);
  if (!action) {
    throw HttpError(http_status::not_found, "command {} is not stored", command_id);
  }
  return convert_field_command(*action);
}

Reply start_functional_test(Context& context, const Request& request) {
  request.check_members({"contingency", "comment"});
  const auto contingency = static_cast<ContingencyId>(
      request.get_integer_member("contingency", context.grid.contingencies.size() - 1));
  const CommandResult result = execute_command(context, request, StartFunctionalTest{contingency});
  return Json{{"event_id", to_string(result.test_event.value())},
              {"command", read_command(context, result)},
              {"detection", convert_detection(context.grid, *request.view->field, contingency)}};
}

Reply shed_manually(Context& context, const Request& request) {
  request.check_members({"load_mw", "zone", "comment"});
  const Json& load_mw = request.get_member("load_mw");
  if (!load_mw.is_number() || load_mw.get<double>() <= 0) {
    throw InputError("load_mw is {:.40}, but must be a positive number", load_mw.dump());
  }
  const Duration deadline = read_monotonic_clock() + outcome_timeout;
  const CommandResult result =
      execute_command(context, request, ShedManually{load_mw, find_zone_member(context, request)});
  const BlockingSection blocking;
  Json command = read_command(context, result);
  while (command["state"] == "in_progress" && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(outcome_poll_interval);
    command = read_command(context, result);
  }
  Json document{{"feeders", command["operated_feeders"]},
                {"load_mw", command["actual_mw"]},
                {"command", command}};
  int status = command["state"] == "completed" ? http_status::ok : http_status::accepted;
  if (command["state"] != "completed" && command["state"] != "in_progress") {
    status = http_status::bad_gateway;
    document["error"] = command["message"];
  }
  Reply reply(document);
  reply.status = status;
  return reply;
}

Reply restore_feeders(Context& context, const Request& request) {
  request.check_members({"zone", "expected_shed_revision", "comment"});
  RestoreFeeders restoration{find_zone_member(context, request)};
  if (request.has_member("expected_shed_revision")) {
    restoration.expected_shed_revision = request.get_integer_member("expected_shed_revision");
  }
  const CommandResult result = execute_command(context, request, restoration);
  return Json{{"feeders", result.feeders}, {"command", read_command(context, result)}};
}

Reply override_recovery(Context& context, const Request& request) {
  request.check_members({"controller", "comment"});
  const std::uint64_t controller = request.get_integer_member("controller");
  if (controller != request.view->status.controller) {
    throw InputError("controller is {}, but this is controller {}", controller,
                     request.view->status.controller);
  }
  if (request.get_text_member("comment").empty()) {
    throw InputError("comment must give the reason for the override");
  }
  execute_command(context, request, OverrideRecovery{});
  return Json{{"controller", controller}};
}

}  // namespace ras::api
