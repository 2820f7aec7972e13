#pragma once

// Conversion between the HTTP library's messages and those of the routes.

#include "controller/api/access_control.hpp"
#include "controller/api/https_server.hpp"
#include "controller/api/routes.hpp"

namespace ras::api {

inline constexpr std::string_view api_prefix = "/api/v1";

struct RouteMatch {
  const Route& route;
  std::string parameter;
};

/// path is without api_prefix. Throws HttpError if no route has the method and the path.
RouteMatch match_route(std::string_view method, std::string_view path);

inline bool is_read(const httplib::Request& http) {
  return http.method == "GET" || http.method == "HEAD";
}

Credentials get_credentials(const httplib::Request& http);
/// Throws InputError for a parameter that is repeated or not one of known_names.
std::map<std::string, std::string> get_query(const httplib::Request& http,
                                             const std::vector<std::string_view>& known_names);
/// Requires the JSON media type, which a form on another site cannot send.
Json get_body(const httplib::Request& http);

void set_reply(httplib::Response& response, Reply reply);
/// The value of a Set-Cookie header.
std::string format_session_cookie(std::string_view cookie, Duration life);

}  // namespace ras::api
