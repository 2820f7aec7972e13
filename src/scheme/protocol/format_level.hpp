#pragma once

#include <cstdint>

namespace ras {

/// A set of wire and stored formats, and of the behaviour that depends on them. A node uses a level
/// only once the log has committed it. A release reads its own level and all earlier ones.
/// docs/reference/protocol.md gives the rules.
enum class FormatLevel : std::uint8_t { level_0, level_1, level_2 };

inline constexpr FormatLevel newest_format_level = FormatLevel::level_2;

constexpr unsigned to_number(FormatLevel level) {
  return static_cast<unsigned>(level);
}

}  // namespace ras
