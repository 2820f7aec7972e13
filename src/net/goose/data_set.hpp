#pragma once

// The values in a GOOSE message: the MMS Data type of IEC 61850-8-1.

#include <optional>
#include <variant>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace ras::goose {

inline constexpr std::size_t max_member_count = 512;

/// Up to 32 bits. Bit 0 of the string is the most significant of the bit_count bits of value.
struct BitString {
  std::uint32_t value = 0;
  std::uint8_t bit_count = 0;

  bool is_set(unsigned bit) const {
    return bit < bit_count && (value >> (bit_count - 1U - bit) & 1U) != 0;
  }
  bool operator==(const BitString&) const = default;
};

/// Double point positions (Dbpos). The other two values mean "in transit" and "faulty".
inline constexpr BitString position_open{0b01, 2};
inline constexpr BitString position_closed{0b10, 2};

inline constexpr BitString quality_good{0, 13};
inline constexpr BitString quality_invalid{0b01'00000000'0'0'0, 13};
inline constexpr BitString quality_test{0b00'00000000'0'1'0, 13};

bool is_test_or_blocked(BitString quality);
/// Whether a Quality has good validity, and is neither a test value nor blocked by an operator.
bool is_usable_quality(BitString quality);

/// One leaf of a data set. monostate stands for a type that no mapping can use, such as a string.
/// A double is encoded as FLOAT32, and a uint64_t must be below 2^63.
using Member =
    std::variant<std::monostate, bool, std::int64_t, std::uint64_t, double, BitString, TimePoint>;

/// Of a float or an integer.
std::optional<double> get_number(const Member& member);
/// Of a double point, or of a boolean that is true when closed.
std::optional<BitString> get_position(const Member& member);
/// Whether each of the members at the indices is a usable Quality; nullopt if one has another type.
std::optional<bool> are_qualities_usable(std::span<const std::uint32_t> indices,
                                         std::span<const Member> members);

/// Replaces the content of bytes with the content of allData.
void encode_members(std::span<const Member> members, Bytes& bytes);

/// Replaces members with the leaves of allData in depth-first order. Returns the number of
/// top-level entries, or nullopt if the data is malformed or has over max_member_count leaves.
std::optional<std::size_t> decode_members(ByteView bytes, std::vector<Member>& members);

void append_utc_time(Bytes& bytes, std::uint8_t tag, TimePoint time);
std::optional<TimePoint> decode_utc_time(ByteView content);

}  // namespace ras::goose
