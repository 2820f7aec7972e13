#pragma once

#include "controller/api/routes.hpp"

namespace ras::api {

/// With the value true, a request is answered even if no majority confirms the controller's state.
inline constexpr const char* allow_stale_parameter = "allow_stale";
/// Marks such an answer.
inline constexpr const char* stale_header = "RAS-Stale";

/// The view from which the route answers: it has every commit from before the call, or is marked
/// stale. Throws HttpError if it would be stale and neither the route nor the query allows that.
std::shared_ptr<const ControllerView> read_view(Context& context, const Route& route,
                                                const std::map<std::string, std::string>& query);

}  // namespace ras::api
