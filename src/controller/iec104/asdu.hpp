#pragma once

// Application service data units of IEC 60870-5-101, with the field sizes that 104 fixes: two
// bytes of cause, two of common address and three of object address.

#include <optional>
#include <variant>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace ras::iec104 {

using ObjectAddress = std::uint32_t;

inline constexpr std::uint8_t interrogation_type = 100;
inline constexpr std::uint16_t broadcast_address = 0xFFFF;

enum class Cause : std::uint8_t {
  spontaneous = 3,
  activation = 6,
  activation_confirmation = 7,
  deactivation = 8,
  deactivation_confirmation = 9,
  activation_termination = 10,
  station_interrogation = 20,
  unknown_type = 44,
  unknown_cause = 45,
  unknown_common_address = 46,
  unknown_object_address = 47,
};

/// Bits of a quality descriptor.
enum class Quality : std::uint8_t { good = 0, not_topical = 0x40, invalid = 0x80 };

/// A single point or a short floating point measurement.
struct Point {
  ObjectAddress address = 0;
  std::variant<bool, float> value;
  Quality quality = Quality::good;
  /// When the value or the quality last changed.
  TimePoint time{};
  bool has_time_tag = true;

  bool operator==(const Point&) const = default;
};

struct AsduHeader {
  std::uint8_t type = 0;
  /// The variable structure qualifier.
  std::uint8_t object_count = 0;
  Cause cause = Cause::spontaneous;
  bool is_negative = false;
  bool is_test = false;
  std::uint8_t originator = 0;
  std::uint16_t common_address = 0;
};

struct Asdu {
  AsduHeader header;
  Bytes objects;
};

std::optional<Asdu> decode_asdu(ByteView bytes);
Bytes encode_asdu(const Asdu& asdu);

/// Adds a point to an ASDU in the monitor direction, and sets its type. Only a spontaneous point
/// can have a time tag, in UTC. Returns false if the ASDU is full or holds points of the other
/// type.
bool append_point(Asdu& asdu, const Point& point);

}  // namespace ras::iec104
