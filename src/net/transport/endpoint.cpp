#include "net/transport/endpoint.hpp"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <charconv>

namespace ras {

std::optional<std::uint32_t> parse_address(std::string_view text) {
  in_addr address{};
  if (text.find('\0') != std::string_view::npos ||
      inet_pton(AF_INET, std::string(text).c_str(), &address) != 1) {
    return std::nullopt;
  }
  return ntohl(address.s_addr);
}

std::optional<Endpoint> parse_endpoint(std::string_view text) {
  const std::size_t colon = text.find(':');
  if (colon == std::string_view::npos) {
    return std::nullopt;
  }
  const auto address = parse_address(text.substr(0, colon));
  const char* const end = text.data() + text.size();
  std::uint16_t port = 0;
  const auto result = std::from_chars(text.data() + colon + 1, end, port);
  if (!address || result.ec != std::errc() || result.ptr != end || port == 0) {
    return std::nullopt;
  }
  return Endpoint{*address, port};
}

std::string format_address(std::uint32_t address) {
  return fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xff, address >> 8 & 0xff,
                     address & 0xff);
}

std::string to_string(const Endpoint& endpoint) {
  return fmt::format("{}:{}", format_address(endpoint.address), endpoint.port);
}

}  // namespace ras
