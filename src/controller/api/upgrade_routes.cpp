#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {
namespace {

std::string_view get_upgrade_state(const History& history, const UpgradeStatus& status) {
  if (history.format_level == newest_format_level) {
    return "finished";
  }
  if (history.upgrade_hold) {
    return "held";
  }
  if (!status.outdated_nodes.empty() || !status.silent_nodes.empty()) {
    return "waiting_for_nodes";
  }
  return status.is_scheme_busy ? "waiting_for_operations" : "finishing";
}

Json convert_node_ids(std::span<const NodeId> nodes) {
  Json ids = Json::array();
  for (const NodeId node : nodes) {
    ids.push_back(to_string(node));
  }
  return ids;
}

Json convert_upgrade(const ControllerView& view) {
  const History& history = *view.history;
  const UpgradeStatus& status = *view.upgrade;
  const std::string_view state = get_upgrade_state(history, status);
  return {{"state", state},
          {"format_level", to_number(history.format_level)},
          {"supported_format_level", to_number(newest_format_level)},
          {"hold", history.upgrade_hold ? convert_attribution(*history.upgrade_hold) : Json()},
          {"outdated_nodes", convert_node_ids(status.outdated_nodes)},
          {"silent_nodes", convert_node_ids(status.silent_nodes)},
          {"finishes_at_us", state == "finishing" && status.finishes_at
                                 ? Json(to_microseconds(*status.finishes_at))
                                 : Json()}};
}

}  // namespace

Reply get_upgrade(Context& /*context*/, const Request& request) {
  return convert_upgrade(*request.view);
}

Reply hold_upgrade(Context& context, const Request& request) {
  request.check_members({"comment"});
  execute_command(context, request, HoldUpgrade{newest_format_level});
  return convert_upgrade(*context.service.get_view());
}

Reply finish_upgrade(Context& context, const Request& request) {
  request.check_members({"ignore_silent_nodes", "comment"});
  FinishUpgrade finish{newest_format_level};
  if (request.has_member("ignore_silent_nodes")) {
    const Json& value = request.get_member("ignore_silent_nodes");
    if (!value.is_boolean()) {
      throw InputError("ignore_silent_nodes is {:.40}, but must be true or false", value.dump());
    }
    finish.ignores_silent_nodes = value;
  }
  execute_command(context, request, finish);
  return convert_upgrade(*context.service.get_view());
}

}  // namespace ras::api
