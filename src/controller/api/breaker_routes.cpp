#include <set>

#include "controller/api/json_values.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {

Reply list_breaker_failures(Context& context, const Request& request) {
  Json items = Json::array();
  for (const auto& [feeder, failed_at] : request.view->field->breaker_failures) {
    items.push_back({{"feeder", feeder},
                     {"name", context.grid.feeders.at(feeder).name},
                     {"failed_at_us", to_microseconds(failed_at)}});
  }
  return Json{{"items", std::move(items)}};
}

Reply clear_breaker_failures(Context& context, const Request& request) {
  request.check_members({"feeders", "comment"});
  const Json& items = request.get_member("feeders");
  if (!items.is_array() || items.empty()) {
    throw InputError("feeders is {:.40}, but must be a list of at least one feeder ID",
                     items.dump());
  }
  std::set<FeederId> feeders;
  for (const Json& item : items) {
    feeders.insert(
        FeederId(parse_integer(item.dump(), "feeders", 0, context.grid.feeders.size() - 1)));
  }
  execute_command(context, request, ClearBreakerFailures{{feeders.begin(), feeders.end()}});
  return Json{{"feeders", feeders}};
}

}  // namespace ras::api
