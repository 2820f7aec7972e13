#include "controller/api/http_request.hpp"

#include <fmt/format.h>

#include <ranges>

namespace ras::api {
namespace {

/// The prefix makes browsers refuse the cookie unless it is Secure and set by this very host.
constexpr std::string_view cookie_prefix = "__Host-ras_session=";

/// Returns the path's segment in place of the pattern's parameter, or nullopt if they differ.
std::optional<std::string_view> match_path(std::string_view pattern, std::string_view path) {
  const auto parameter_start = pattern.find('{');
  if (parameter_start == std::string_view::npos) {
    return pattern == path ? std::optional<std::string_view>("") : std::nullopt;
  }
  if (!path.starts_with(pattern.substr(0, parameter_start))) {
    return std::nullopt;
  }
  path.remove_prefix(parameter_start);
  const std::string_view segment = path.substr(0, path.find('/'));
  const bool has_suffix = path.substr(segment.size()) == pattern.substr(pattern.find('}') + 1);
  return has_suffix ? std::optional(segment) : std::nullopt;
}

}  // namespace

RouteMatch match_route(std::string_view method, std::string_view path) {
  std::vector<std::string_view> other_methods;
  for (const Route& route : get_routes()) {
    if (const auto parameter = match_path(route.path, path)) {
      if (route.method == method) {
        return {route, std::string(*parameter)};
      }
      other_methods.push_back(route.method);
    }
  }
  if (other_methods.empty()) {
    throw HttpError(http_status::not_found, "{}{} does not exist", api_prefix, path);
  }
  throw HttpError(http_status::method_not_allowed, "{}{} takes {}, not {}", api_prefix, path,
                  fmt::join(other_methods, " or "), method);
}

Credentials get_credentials(const httplib::Request& http) {
  Credentials credentials;
  constexpr std::string_view scheme = "Bearer ";
  const std::string authorization = http.get_header_value("Authorization");
  if (::strncasecmp(authorization.c_str(), scheme.data(), scheme.size()) == 0) {
    credentials.bearer_token = authorization.substr(scheme.size());
  }
  const std::string cookies = http.get_header_value("Cookie");
  for (const auto part : std::views::split(cookies, ';')) {
    std::string_view cookie(part.begin(), part.end());
    cookie.remove_prefix(cookie.starts_with(' ') ? 1 : 0);
    if (cookie.starts_with(cookie_prefix)) {
      credentials.session_cookie = cookie.substr(cookie_prefix.size());
    }
  }
  return credentials;
}

std::map<std::string, std::string> get_query(const httplib::Request& http,
                                             const std::vector<std::string_view>& known_names) {
  std::map<std::string, std::string> query;
  for (const auto& [name, value] : http.params) {
    if (std::ranges::find(known_names, name) == known_names.end()) {
      throw InputError("unknown query parameter '{}'", name);
    }
    if (!query.emplace(name, value).second) {
      throw InputError("query parameter '{}' is repeated", name);
    }
  }
  return query;
}

Json get_body(const httplib::Request& http) {
  // The library moves a multipart body elsewhere, so http.body cannot tell whether there is one.
  const bool has_body = http.get_header_value("Content-Length") != "0";
  if (has_body && !http.get_header_value("Content-Type").starts_with(json_content_type)) {
    throw HttpError(http_status::unsupported_media_type, "Content-Type must be {}",
                    json_content_type);
  }
  return parse_body(http.body);
}

void set_reply(httplib::Response& response, Reply reply) {
  response.status = reply.status;
  response.body = std::move(reply.body);
  response.set_header("Content-Type", reply.content_type);
  response.headers.insert(reply.headers.begin(), reply.headers.end());
}

std::string format_session_cookie(std::string_view cookie, Duration life) {
  return fmt::format("{}{}; Path=/; Max-Age={}; Secure; HttpOnly; SameSite=Strict", cookie_prefix,
                     cookie, life / 1s);
}

}  // namespace ras::api
