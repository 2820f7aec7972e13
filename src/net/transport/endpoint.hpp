#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/fields.hpp"

namespace ras {

/// An IPv4 address and a port, both in host byte order.
struct Endpoint {
  std::uint32_t address = 0;
  std::uint16_t port = 0;

  bool is_multicast() const { return address >> 28 == 0xe; }

  auto operator<=>(const Endpoint&) const = default;
  RAS_FIELDS(address, port)
};

constexpr std::uint32_t make_address(std::uint32_t first, std::uint32_t second, std::uint32_t third,
                                     std::uint32_t fourth) {
  return first << 24 | second << 16 | third << 8 | fourth;
}

/// Parses "10.0.0.1".
std::optional<std::uint32_t> parse_address(std::string_view text);
/// Parses "10.0.0.1:7400"; the port is 1 to 65535.
std::optional<Endpoint> parse_endpoint(std::string_view text);

std::string format_address(std::uint32_t address);
std::string to_string(const Endpoint& endpoint);

}  // namespace ras
