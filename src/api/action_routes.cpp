#include "accounts/secrets.hpp"
#include "api/json_values.hpp"
#include "api/pagination.hpp"
#include "api/routes.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_idempotency_key_length = 100;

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

}  // namespace

CommandResult execute_command(Context& context, const Request& request, OperatorCommand command) {
  const std::string comment =
      request.has_member("comment") ? request.get_text_member("comment") : "";
  std::string request_id = make_request_id(request, command);
  CommandResult result = context.service.execute_request(
      {std::move(request_id), {request.user, {}, comment}, std::move(command)});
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
  return paginator.make_page([](const OperatorAction& action) {
    Json document = convert_attribution(action.attribution);
    document["description"] = action.description;
    document["feeder_count"] = action.result.feeders.size();
    return document;
  });
}

Reply start_functional_test(Context& context, const Request& request) {
  request.check_members({"contingency", "comment"});
  const auto contingency = static_cast<ContingencyId>(
      request.get_integer_member("contingency", context.grid.contingencies.size() - 1));
  const CommandResult result = execute_command(context, request, StartFunctionalTest{contingency});
  return Json{{"event_id", to_string(result.test_event.value())}};
}

Reply shed_manually(Context& context, const Request& request) {
  request.check_members({"load_mw", "zone", "comment"});
  const Json& load_mw = request.get_member("load_mw");
  if (!load_mw.is_number() || load_mw.get<double>() <= 0) {
    throw InputError("load_mw is {:.40}, but must be a positive number", load_mw.dump());
  }
  const CommandResult result =
      execute_command(context, request, ShedManually{load_mw, find_zone_member(context, request)});
  return Json{{"feeders", result.feeders}, {"load_mw", round_mw(result.load_mw)}};
}

Reply restore_feeders(Context& context, const Request& request) {
  request.check_members({"zone", "comment"});
  const CommandResult result =
      execute_command(context, request, RestoreFeeders{find_zone_member(context, request)});
  return Json{{"feeders", result.feeders}};
}

Reply acknowledge_alarm(Context& context, const Request& request) {
  request.check_members({"key", "comment"});
  const std::string key = request.get_text_member("key");
  execute_command(context, request, AcknowledgeAlarm{key});
  return Json{{"key", key}};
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
