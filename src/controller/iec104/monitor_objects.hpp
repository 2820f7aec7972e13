#pragma once

// Decodes the measurements and positions that a controlled station sends.

#include "controller/iec104/asdu.hpp"

namespace ras::iec104 {

/// The bits of a quality descriptor.
namespace quality_bits {
inline constexpr std::uint8_t overflow = 0x01;
inline constexpr std::uint8_t blocked = 0x10;
inline constexpr std::uint8_t substituted = 0x20;
inline constexpr std::uint8_t not_topical = 0x40;
inline constexpr std::uint8_t invalid = 0x80;
}  // namespace quality_bits

/// CP56Time2a, which does not state its time zone.
struct TimeTag {
  std::chrono::local_time<Duration> time;
  bool is_summer_time = false;
};

struct MonitorObject {
  ObjectAddress address = 0;
  /// Whether a single or double point is on, or a measurement. A normalized one is from -1 to 1.
  std::variant<bool, float> value;
  /// A double point that is neither on nor off is invalid.
  std::uint8_t quality = 0;
  /// Absent also if the tag is marked invalid, or is no date.
  std::optional<TimeTag> time_tag;
};

/// Empty for an ASDU of another type, and nullopt if its size does not match its object count.
std::optional<std::vector<MonitorObject>> decode_monitor_objects(const Asdu& asdu);

}  // namespace ras::iec104
