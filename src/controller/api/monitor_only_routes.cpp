#include "controller/alarms/switch_status.hpp"
#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {
namespace {

Json convert_switch(const ControllerView& view) {
  const History& history = *view.history;
  const GridModel& grid = *history.models.back()->grid;
  Json unconfirmed = Json::array();
  for (const SubstationId substation : list_unconfirmed_substations(history, *view.field)) {
    const NodeHealth& node = view.field->substations[substation];
    const bool was_heard = node.heartbeat.sent_at != TimePoint{};
    unconfirmed.push_back(
        {{"substation", substation},
         {"name", grid.substations.at(substation).name},
         {"is_silent", node.is_silent},
         {"is_monitor_only",
          was_heard ? Json(node.heartbeat.output_switch.is_monitor_only) : Json()}});
  }
  const bool has_author =
      !history.switch_changes.empty() && !history.switch_changes.back().attribution.user.empty();
  return {{"is_monitor_only", history.is_monitor_only()},
          {"changed_at_us", to_microseconds(history.get_output_switch().changed_at)},
          {"changed_by",
           has_author ? convert_attribution(history.switch_changes.back().attribution) : Json()},
          {"unconfirmed_substations", std::move(unconfirmed)}};
}

}  // namespace

Reply get_monitor_only(Context& /*context*/, const Request& request) {
  // Until it has caught up, a controller has only the provisioned position.
  request.get_history();
  return convert_switch(*request.view);
}

Reply set_monitor_only(Context& context, const Request& request) {
  request.check_members({"is_monitor_only", "comment"});
  const Json& value = request.get_member("is_monitor_only");
  if (!value.is_boolean()) {
    throw InputError("is_monitor_only is {:.40}, but must be true or false", value.dump());
  }
  execute_command(context, request, SetMonitorOnly{value.get<bool>()});
  return convert_switch(*context.service.get_view());
}

}  // namespace ras::api
