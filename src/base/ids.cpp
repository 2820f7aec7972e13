#include "base/ids.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace ras {
namespace {

constexpr std::array<std::string_view, 3> role_names = {"controller", "detector", "substation"};
constexpr std::string_view test_prefix = "test";

std::optional<std::uint32_t> parse_index(std::string_view text) {
  std::uint32_t index = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), index);
  return error == std::errc{} && end == text.end() ? std::optional(index) : std::nullopt;
}

}  // namespace

bool is_covered(const OperationCounts& counts, const EventId& event) {
  const auto count = counts.find(event.contingency);
  return !event.is_test && count != counts.end() && event.sequence <= count->second;
}

std::string to_string(const NodeId& node) {
  return fmt::format("{}:{}", role_names.at(static_cast<std::size_t>(node.role)), node.index);
}

std::string to_string(const EventId& event) {
  return fmt::format("{}-{}{}", event.contingency, event.is_test ? test_prefix : "",
                     event.sequence);
}

std::optional<NodeId> parse_node_id(std::string_view text) {
  const auto separator = text.find(':');
  const auto* const name = std::ranges::find(role_names, text.substr(0, separator));
  const auto index = parse_index(text.substr(separator + 1));
  if (name == role_names.end() || !index) {
    return std::nullopt;
  }
  return NodeId{static_cast<Role>(name - role_names.begin()), *index};
}

std::optional<EventId> parse_event_id(std::string_view text) {
  const auto separator = text.find('-');
  if (separator == std::string_view::npos) {
    return std::nullopt;
  }
  const auto suffix = text.substr(separator + 1);
  const bool is_test = suffix.starts_with(test_prefix);
  const auto contingency = parse_index(text.substr(0, separator));
  const auto count = parse_index(suffix.substr(is_test ? test_prefix.size() : 0));
  if (!contingency || !count) {
    return std::nullopt;
  }
  return EventId{*contingency, *count, is_test};
}

}  // namespace ras
