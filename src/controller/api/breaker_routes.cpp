#include <set>

#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {

namespace {

/// Adds the IDs of the request's member name, if it has that, to ids.
template <typename Id>
void read_ids(const Request& request, const char* name, std::size_t id_count, std::set<Id>& ids) {
  const Json items = request.body.value(name, Json::array());
  if (!items.is_array()) {
    throw InputError("{} is {:.40}, but must be a list of IDs", name, items.dump());
  }
  for (const Json& item : items) {
    ids.insert(Id(parse_integer(item.dump(), name, 0, id_count - 1)));
  }
}

}  // namespace

Reply list_breaker_failures(Context& context, const Request& request) {
  Json document{{"items", Json::array()}, {"unit_items", Json::array()}};
  for (const auto& [actuator, failed_at] : request.view->field->breaker_failures) {
    document[actuator.is_unit() ? "unit_items" : "items"].push_back(
        {{to_string(actuator.kind), actuator.index},
         {"name", actuator.is_unit() ? get_element_name(context.grid, to_actuator_element(actuator))
                                     : context.grid.feeders.at(actuator.index).name},
         {"failed_at_us", to_microseconds(failed_at)}});
  }
  return document;
}

Reply clear_breaker_failures(Context& context, const Request& request) {
  request.check_members({"feeders", "units", "comment"});
  std::set<FeederId> feeders;
  std::set<UnitId> units;
  read_ids(request, "feeders", context.grid.feeders.size(), feeders);
  read_ids(request, "units", context.grid.generators.size(), units);
  if (feeders.empty() && units.empty()) {
    throw InputError("feeders and units must list at least one ID between them");
  }
  execute_command(context, request,
                  ClearBreakerFailures{list_actuators({feeders.begin(), feeders.end()},
                                                      {units.begin(), units.end()})});
  return Json{{"feeders", feeders}, {"units", units}};
}

}  // namespace ras::api
