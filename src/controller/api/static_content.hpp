#pragma once

#include "controller/api/https_server.hpp"
#include "controller/api/request.hpp"

namespace ras::api {

/// A file of the console, or the OpenAPI document. They hold no data, and need no authentication.
std::optional<Reply> find_static_file(std::string_view path);

/// The headers of every response. A page may load only this controller's own files. It may also
/// connect to the other controllers, to find one that is running.
httplib::Headers make_security_headers(const std::vector<ApiEndpoint>& endpoints);

}  // namespace ras::api
