#include <set>
#include <thread>

#include "admin/accounts/secrets.hpp"
#include "arming/estimation/operating_point.hpp"
#include "controller/api/api_parameters.hpp"
#include "controller/api/detection_document.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/pagination.hpp"
#include "controller/api/routes.hpp"
#include "controller/commands/manual_shed_selection.hpp"
#include "grid/element_names.hpp"

namespace ras::api {
namespace {

constexpr std::size_t max_idempotency_key_length = 100;
constexpr std::size_t max_named_feeder_count = 1000;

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

Json read_command(const Context& context, std::uint64_t command_id) {
  const auto action = context.service.get_view()->history->find_command(command_id);
  return action ? convert_field_command(*action) : Json();
}

/// deadline is on the monotonic clock.
Json wait_for_outcome(const Context& context, std::uint64_t command_id, Duration deadline) {
  const BlockingSection blocking;
  Json command = read_command(context, command_id);
  while (command["state"] == "in_progress" && read_monotonic_clock() < deadline) {
    std::this_thread::sleep_for(ApiParameters::outcome_poll_interval);
    command = read_command(context, command_id);
  }
  return command;
}

/// Null and an empty array are refused: without the member, the restoration would cover every
/// feeder.
Json read_feeder_array(const Request& request, const std::string& name,
                       std::size_t max_count = max_named_feeder_count) {
  if (!request.body.contains(name)) {
    return Json::array();
  }
  const Json& items = request.body.at(name);
  if (!items.is_array() || items.empty() || items.size() > max_count) {
    throw InputError("{} must be an array of 1 to {} elements", name, max_count);
  }
  return items;
}

FeederId read_feeder(const Context& context, const Json& value, std::string_view name) {
  return static_cast<FeederId>(
      parse_integer(value.dump(), name, 0, context.grid.feeders.size() - 1));
}

std::map<FeederId, OpeningId> read_confirmed_openings(const Context& context,
                                                      const Request& request) {
  std::map<FeederId, OpeningId> openings;
  for (const Json& item : read_feeder_array(request, "confirmed_openings")) {
    if (!item.is_object() || !item.contains("feeder") || !item.contains("opening_id")) {
      throw InputError("each of confirmed_openings must have the members feeder and opening_id");
    }
    const FeederId feeder =
        read_feeder(context, item.at("feeder"), "a feeder of confirmed_openings");
    const OpeningId id = parse_integer(item.at("opening_id").dump(), "opening_id", 1, UINT64_MAX);
    if (!openings.emplace(feeder, id).second) {
      throw InputError("confirmed_openings repeats feeder {}", feeder);
    }
  }
  return openings;
}

ShedManually read_manual_shed(const Context& context, const Request& request) {
  const Json is_relief = request.body.value("is_relief", Json(false));
  ShedManually shed{get_load_member(request), find_zone_member(context, request),
                    read_feeder_set(context, request, "feeders", context.grid.feeders.size()),
                    is_relief == true};
  if (!is_relief.is_boolean() || (shed.is_relief && shed.feeders.empty())) {
    throw InputError("is_relief is {:.40}, but must be false, or true with feeders",
                     is_relief.dump());
  }
  return shed;
}

/// The latest table's snapshot, less the feeders that have since become unavailable to an order.
GridSnapshot make_preview_snapshot(const GridModel& grid, const ControllerView& view) {
  GridSnapshot snapshot = *view.grid_snapshot;
  snapshot.reserved_surplus_mw = 0;
  for (FeederId feeder = 0; feeder < snapshot.feeders.size(); ++feeder) {
    snapshot.feeders[feeder].is_sheddable &=
        snapshot.feeders[feeder].mw > 0 &&
        !view.field->substations.at(grid.get_feeder_substation(feeder)).is_silent;
  }
  const Settings& settings = view.history->settings.back()->settings;
  for (const auto* feeders : {&settings.protected_feeders, &settings.inhibited_feeders,
                              view.shed_feeders.get(), &view.unconfirmed_feeders}) {
    for (const FeederId feeder : *feeders) {
      snapshot.feeders.at(feeder).is_sheddable = false;
    }
  }
  return snapshot;
}

/// Empty if each confirmation names its feeder's present opening. The substation checks that again.
std::string describe_outdated_opening(const Context& context, const Request& request,
                                      const RestoreFeeders& restoration) {
  const std::vector<BreakerOpening>& openings = request.view->unproven_openings;
  for (const auto& [feeder, id] : restoration.confirmed_openings) {
    const auto opening = std::ranges::lower_bound(openings, feeder, {}, &BreakerOpening::feeder);
    if (opening == openings.end() || opening->feeder != feeder || opening->id != id) {
      return fmt::format(
          "{} has no unproven opening with opening_id {}; its breaker may have operated since",
          get_element_name(context.grid, {ElementKind::feeder, feeder}), id);
    }
  }
  return "";
}

}  // namespace

std::optional<ZoneId> find_zone_member(const Context& context, const Request& request) {
  if (!request.has_member("zone")) {
    return std::nullopt;
  }
  return static_cast<ZoneId>(request.get_integer_member("zone", context.grid.zones.size() - 1));
}

std::vector<FeederId> read_feeder_set(const Context& context, const Request& request,
                                      const std::string& name, std::size_t max_count) {
  std::set<FeederId> feeders;
  for (const Json& item : read_feeder_array(request, name, max_count)) {
    feeders.insert(read_feeder(context, item, "an element of " + name));
  }
  return {feeders.begin(), feeders.end()};
}

double get_load_member(const Request& request) {
  const Json& load_mw = request.get_member("load_mw");
  if (!load_mw.is_number() || load_mw.get<double>() <= 0) {
    throw InputError("load_mw is {:.40}, but must be a positive number", load_mw.dump());
  }
  return load_mw;
}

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
              {"command", read_command(context, result.command_id)},
              {"detection", convert_detection(context.grid, *request.view->field, contingency)}};
}

Reply preview_manual_shed(Context& context, const Request& request) {
  request.check_members({"load_mw", "zone"});
  const ShedManually shed = read_manual_shed(context, request);
  const History& history = request.get_history();
  const TablePointer active = history.find_active_table(request.view->status.time);
  const auto& latest = request.view->grid_snapshot;
  if (!active || !latest || latest->feeders.size() != context.grid.feeders.size()) {
    throw HttpError(http_status::unavailable, "this controller has no table or grid snapshot yet");
  }
  const GridSnapshot snapshot = make_preview_snapshot(context.grid, *request.view);
  const CommandResult result =
      select_manual_shed(context.grid, history.settings.back()->settings, *active, snapshot, shed);
  if (result.status != CommandStatus::committed) {
    throw HttpError(get_failure_status(result.status), "{}", result.message);
  }
  const std::vector<double> feeder_mw = make_operating_point(context.grid, snapshot).feeder_mw;
  Json loads_mw = Json::array();
  for (const FeederId feeder : result.feeders) {
    loads_mw.push_back(round_mw(feeder_mw[feeder]));
  }
  return Json{{"feeders", result.feeders},
              {"feeder_loads_mw", std::move(loads_mw)},
              {"load_mw", round_mw(result.load_mw)}};
}

Reply shed_manually(Context& context, const Request& request) {
  request.check_members({"load_mw", "zone", "feeders", "is_relief", "comment"});
  const Duration deadline = read_monotonic_clock() + ApiParameters::outcome_timeout;
  const CommandResult result =
      execute_command(context, request, read_manual_shed(context, request));
  Json command = wait_for_outcome(context, result.command_id, deadline);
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
  request.check_members({"zone", "expected_shed_revision", "feeders", "confirmed_openings",
                         "forced_feeders", "comment"});
  RestoreFeeders restoration{
      .zone = find_zone_member(context, request),
      .confirmed_openings = read_confirmed_openings(context, request),
      .forced_feeders = read_feeder_set(context, request, "forced_feeders", max_named_feeder_count),
      .selected_feeders =
          read_feeder_set(context, request, "feeders", context.grid.feeders.size())};
  if (request.body.contains("expected_shed_revision")) {
    restoration.expected_shed_revision = request.get_integer_member("expected_shed_revision");
  }
  if (restoration.zone && restoration.has_named_feeders()) {
    throw InputError(
        "zone cannot be combined with confirmed_openings or forced_feeders, or with feeders");
  }
  const CommandResult result = execute_command(
      context, request, restoration, describe_outdated_opening(context, request, restoration));
  return Json{{"feeders", result.feeders}, {"command", read_command(context, result.command_id)}};
}

Reply cancel_command(Context& context, const Request& request) {
  request.check_members({"command_id", "comment"});
  const std::uint64_t command_id = request.get_integer_member("command_id");
  const Duration deadline = read_monotonic_clock() + ApiParameters::outcome_timeout;
  execute_command(context, request, CancelCommand{command_id});
  const Json command = wait_for_outcome(context, command_id, deadline);
  Reply reply(Json{{"command", command}});
  reply.status = command["state"] == "in_progress" ? http_status::accepted : http_status::ok;
  return reply;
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
