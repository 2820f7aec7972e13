#include "controller/api/read_consistency.hpp"

#include <bit>
#include <thread>

#include "controller/api/api_parameters.hpp"
#include "controller/api/cpu_quota.hpp"
#include "controller/estimation/estimator_parameters.hpp"

namespace ras::api {
namespace {

/// The leader decides a command, so only those that start from the settings or the model need a
/// current view.
bool reads_replicated_state(const Route& route) {
  return route.path.starts_with("/settings") || route.path.starts_with("/model") ||
         (route.method == "GET" && route.path != "/metrics");
}

bool allows_stale_view(const Route& route, const std::map<std::string, std::string>& query) {
  const auto parameter = query.find(allow_stale_parameter);
  if (parameter == query.end()) {
    // These tell an operator that the quorum is lost, with the names of the elements.
    return route.path == "/status" || route.path == "/health" || route.path == "/alarms" ||
           route.path.starts_with("/grid");
  }
  if (route.method != "GET" || (parameter->second != "true" && parameter->second != "false")) {
    throw InputError("{} must be true or false, in a GET request", allow_stale_parameter);
  }
  return parameter->second == "true";
}

/// Whether the answer treats a node that has not been heard as failed.
bool assesses_protection(const Route& route) {
  return route.path == "/matrix" || route.path == "/zones" || route.path == "/entry" ||
         route.path == "/tables/{version}";
}

void wait_for_field(const Context& context) {
  const BlockingSection blocking;
  for (Duration elapsed{}; elapsed <= EstimatorParameters::heartbeat_timeout &&
                           context.service.get_view()->status.is_field_unknown;
       elapsed += ApiParameters::field_poll_interval) {
    std::this_thread::sleep_for(ApiParameters::field_poll_interval);
  }
}

}  // namespace

std::shared_ptr<const ControllerView> read_view(Context& context, const Route& route,
                                                const std::map<std::string, std::string>& query) {
  const bool allows_stale = allows_stale_view(route, query);
  auto view = context.service.get_view();
  if (!reads_replicated_state(route)) {
    return view;
  }
  const auto lacks_field = [&] {
    return view->status.is_field_unknown && assesses_protection(route);
  };
  if (lacks_field() && !allows_stale) {
    wait_for_field(context);
    view = context.service.get_view();
  }
  const bool hears_majority =
      2 * std::popcount(view->status.consensus.reachable_mask) > std::ssize(context.endpoints);
  if (!lacks_field() && !view->status.is_commit_blocked &&
      (view->status.is_current() || (hears_majority && !allows_stale))) {
    const BlockingSection blocking;
    if (context.service.confirm_view(timing::scale_to_network(
            allows_stale ? ApiParameters::stale_read_timeout : ApiParameters::read_timeout))) {
      return context.service.get_view();
    }
  }
  if (!allows_stale) {
    throw HttpError(
        http_status::unavailable,
        "controller {} {}; use another controller, or read its stale state with {}=true",
        view->status.controller,
        view->status.is_commit_blocked ? "has no majority whose disks work"
                                       : "has not caught up with a majority",
        allow_stale_parameter);
  }
  auto stale_view = std::make_shared<ControllerView>(*context.service.get_view());
  stale_view->status.is_stale = true;
  return stale_view;
}

}  // namespace ras::api
