#include "controller/api/request.hpp"

#include <fmt/format.h>

#include <charconv>

namespace ras::api {
namespace {

constexpr int max_body_depth = 8;
constexpr std::size_t max_text_length = 500;

/// The parser's own callback could do this, but makes parsing quadratic.
void check_depth(std::string_view text) {
  int depth = 0;
  bool is_in_string = false;
  for (std::size_t index = 0; index < text.size(); index += text[index] == '\\' ? 2 : 1) {
    const char character = text[index];
    is_in_string ^= character == '"';
    if (!is_in_string && (character == ']' || character == '}')) {
      --depth;
    } else if (!is_in_string && (character == '[' || character == '{') &&
               ++depth > max_body_depth) {
      throw InputError("the request body is nested more than {} levels deep", max_body_depth);
    }
  }
}

/// text is valid UTF-8, which the JSON parser has checked.
std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

}  // namespace

const History& Request::get_history() const {
  if (!view->status.consensus.is_caught_up) {
    throw HttpError(http_status::unavailable,
                    "controller {} has not caught up with its peers; use another controller",
                    view->status.controller);
  }
  return *view->history;
}

std::optional<std::uint64_t> Request::find_query_integer(const std::string& name, std::uint64_t min,
                                                         std::uint64_t max) const {
  const auto parameter = query.find(name);
  if (parameter == query.end()) {
    return std::nullopt;
  }
  return parse_integer(parameter->second, name, min, max);
}

void Request::check_members(std::initializer_list<std::string_view> known_names) const {
  for (const auto& member : body.items()) {
    if (std::ranges::find(known_names, member.key()) == known_names.end()) {
      throw InputError("unknown member '{}'; the members are {}", member.key(),
                       fmt::join(known_names, ", "));
    }
  }
}

bool Request::has_member(const std::string& name) const {
  return body.contains(name) && !body[name].is_null();
}

const Json& Request::get_member(const std::string& name) const {
  if (!has_member(name)) {
    throw InputError("{} is required", name);
  }
  return body[name];
}

std::uint64_t Request::get_integer_member(const std::string& name, std::uint64_t max) const {
  return parse_integer(get_member(name).dump(), name, 0, max);
}

std::string Request::get_text_member(const std::string& name) const {
  const Json& value = get_member(name);
  if (!value.is_string() ||
      count_characters(value.get_ref<const std::string&>()) > max_text_length) {
    throw InputError("{} must be a string of at most {} characters", name, max_text_length);
  }
  return value;
}

Reply::Reply(const Json& document) : Reply(json_content_type, serialize_json(document)) {}

Json parse_body(const std::string& text) {
  check_depth(text);
  try {
    Json body = text.empty() ? Json::object() : Json::parse(text);
    if (!body.is_object()) {
      throw InputError("the request body must be a JSON object");
    }
    return body;
  } catch (const Json::exception& error) {
    throw InputError("the request body is not JSON: {:.200}", error.what());
  }
}

std::uint64_t parse_integer(std::string_view text, std::string_view name, std::uint64_t min,
                            std::uint64_t max) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < min || value > max) {
    throw InputError("{} is {:.40}, but must be an integer from {}{}", name,
                     text.empty() ? "empty" : text, min,
                     max == UINT64_MAX ? "" : fmt::format(" to {}", max));
  }
  return value;
}

std::string serialize_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace ras::api
