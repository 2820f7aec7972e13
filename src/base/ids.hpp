#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/fields.hpp"

namespace ras {

// All IDs are dense and start at 0.
using SubstationId = std::uint32_t;
using ZoneId = std::uint32_t;
using FeederId = std::uint32_t;
using ContingencyId = std::uint32_t;
/// Number of a committed table. 0 is the local default.
using Version = std::uint64_t;

inline constexpr Version default_version = 0;

enum class Role : std::uint8_t { controller, detector, substation };

/// Detector 2n is side A of detector site n, and detector 2n + 1 is its side B.
struct NodeId {
  Role role = Role::controller;
  std::uint32_t index = 0;

  auto operator<=>(const NodeId&) const = default;
  RAS_FIELDS(role, index)
};

/// sequence is the scheme's own count of the contingency's losses. A functional test has is_test
/// set and the number of its order as sequence.
struct EventId {
  ContingencyId contingency = 0;
  std::uint32_t sequence = 0;
  bool is_test = false;

  auto operator<=>(const EventId&) const = default;
  RAS_FIELDS(contingency, sequence, is_test)
};

/// For each contingency that has had an event, the highest operation count that is covered.
using OperationCounts = std::map<ContingencyId, std::uint32_t>;

bool is_covered(const OperationCounts& counts, const EventId& event);

/// "substation:17".
std::string to_string(const NodeId& node);
/// "17-3" for event 3 of contingency 17, "17-test3" for a functional test.
std::string to_string(const EventId& event);
std::optional<NodeId> parse_node_id(std::string_view text);
std::optional<EventId> parse_event_id(std::string_view text);

}  // namespace ras
