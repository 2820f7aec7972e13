#pragma once

#include <fmt/format.h>

#include <charconv>
#include <optional>
#include <string>

#include "base/bytes.hpp"

namespace ras {

inline std::string to_hex(ByteView bytes) {
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

/// Returns nullopt unless text is an even number of hexadecimal digits.
inline std::optional<Bytes> parse_hex(std::string_view text) {
  Bytes bytes(text.size() / 2);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const char* const digits = text.data() + 2 * index;
    if (std::from_chars(digits, digits + 2, bytes[index], 16).ptr != digits + 2) {
      return std::nullopt;
    }
  }
  return text.size() % 2 == 0 ? std::optional(std::move(bytes)) : std::nullopt;
}

}  // namespace ras
