#pragma once

// What a route's handler receives and returns, free of the HTTP library.

#include <map>
#include <nlohmann/json.hpp>

#include "admin/client/http_status.hpp"
#include "base/errors.hpp"
#include "controller/types/controller_view.hpp"

namespace ras::api {

using Json = nlohmann::json;

/// Ends a request with this status. An InputError ends it with bad_request.
class HttpError : public std::runtime_error {
 public:
  template <typename... Arguments>
  HttpError(int status, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)),
        status_(status) {}

  int get_status() const { return status_; }

 private:
  int status_;
};

struct Request {
  std::string user;
  /// The text in place of the braces of the route's path.
  std::string path_parameter;
  std::map<std::string, std::string> query;
  /// An object; empty for a request without a body.
  Json body = Json::object();
  std::string idempotency_key;
  std::shared_ptr<const ControllerView> view;
  /// Empty for a bearer token.
  std::string session_id;
  /// See OperatorRequest::credential.
  Credential credential;

  /// Throws HttpError while the controller has not caught up.
  const History& get_history() const;

  // The remaining functions throw InputError, naming the parameter or member.
  std::optional<std::uint64_t> find_query_integer(const std::string& name, std::uint64_t min,
                                                  std::uint64_t max) const;
  /// Checks that the body has no members but these.
  void check_members(std::initializer_list<std::string_view> known_names) const;
  const Json& get_member(const std::string& name) const;
  bool has_member(const std::string& name) const;
  std::uint64_t get_integer_member(const std::string& name, std::uint64_t max = UINT64_MAX) const;
  std::string get_text_member(const std::string& name) const;
};

struct Reply {
  /// Implicit, so that a handler can return a document.
  Reply(const Json& document);
  Reply(std::string type, std::string text)
      : content_type(std::move(type)), body(std::move(text)) {}

  int status = http_status::ok;
  std::string content_type;
  std::string body;
  std::map<std::string, std::string> headers;
};

inline constexpr const char* json_content_type = "application/json";

/// Parses a request body. Throws InputError unless it is empty or a JSON object.
Json parse_body(const std::string& text);
/// Throws InputError, naming the parameter, unless text is a decimal integer in the range.
std::uint64_t parse_integer(std::string_view text, std::string_view name, std::uint64_t min,
                            std::uint64_t max);
/// Replaces invalid UTF-8, which an error message may quote from a request.
std::string serialize_json(const Json& document);

}  // namespace ras::api
