#include "net/goose/data_set.hpp"

#include <bit>

#include "net/goose/ber.hpp"

namespace ras::goose {
namespace {

enum DataTag : std::uint8_t {
  array_tag = 0xA1,
  structure_tag = 0xA2,
  boolean_tag = 0x83,
  bit_string_tag = 0x84,
  integer_tag = 0x85,
  unsigned_tag = 0x86,
  float_tag = 0x87,
  octet_string_tag = 0x89,
  utc_time_tag = 0x91,
};

constexpr int max_nesting_depth = 8;
constexpr std::uint8_t float32_exponent_width = 8;
constexpr std::uint8_t float64_exponent_width = 11;
constexpr unsigned time_fraction_bits = 24;
constexpr std::uint64_t microseconds_per_second = 1'000'000;
/// TimeQuality: synchronized, with 10 significant bits of fraction (class T1, 1 ms).
constexpr std::uint8_t time_quality = 0x0A;

struct MemberEncoder {
  Bytes& bytes;

  void operator()(std::monostate) const { append_ber_element(bytes, octet_string_tag, {}); }
  void operator()(bool value) const { append_ber_integer(bytes, boolean_tag, value ? -1 : 0); }
  void operator()(std::int64_t value) const { append_ber_integer(bytes, integer_tag, value); }
  void operator()(std::uint64_t value) const {
    append_ber_integer(bytes, unsigned_tag, static_cast<std::int64_t>(value));
  }
  void operator()(TimePoint value) const { append_utc_time(bytes, utc_time_tag, value); }
  void operator()(double value) const {
    const std::size_t content_offset = begin_ber_element(bytes, float_tag);
    bytes.push_back(float32_exponent_width);
    append_big_endian(bytes, std::bit_cast<std::uint32_t>(static_cast<float>(value)), 4);
    end_ber_element(bytes, content_offset);
  }
  void operator()(BitString value) const {
    const std::size_t size = (value.bit_count + 7U) / 8;
    const auto padding_bits = static_cast<std::uint8_t>(8 * size - value.bit_count);
    const std::size_t content_offset = begin_ber_element(bytes, bit_string_tag);
    bytes.push_back(padding_bits);
    append_big_endian(bytes, std::uint64_t{value.value} << padding_bits, size);
    end_ber_element(bytes, content_offset);
  }
};

std::optional<Member> decode_float(ByteView content) {
  ByteReader reader(content);
  const std::uint8_t exponent_width = reader.read_byte();
  if (content.size() == 5 && exponent_width == float32_exponent_width) {
    return double{std::bit_cast<float>(static_cast<std::uint32_t>(reader.read_big_endian(4)))};
  }
  if (content.size() == 9 && exponent_width == float64_exponent_width) {
    return std::bit_cast<double>(reader.read_big_endian(8));
  }
  return std::nullopt;
}

std::optional<Member> decode_bit_string(ByteView content) {
  ByteReader reader(content);
  const std::size_t padding_bits = reader.read_byte();
  const std::size_t size = reader.get_remaining().size();
  if (reader.has_failed() || padding_bits > 7 || padding_bits > 8 * size) {
    return std::nullopt;
  }
  if (size > sizeof(BitString::value)) {
    return std::monostate{};
  }
  return BitString{static_cast<std::uint32_t>(reader.read_big_endian(size) >> padding_bits),
                   static_cast<std::uint8_t>(8 * size - padding_bits)};
}

template <typename T>
std::optional<Member> to_member(const std::optional<T>& value) {
  return value ? std::optional<Member>(*value) : std::nullopt;
}

std::optional<Member> decode_leaf(const BerElement& element) {
  switch (element.tag) {
    case boolean_tag:
      return element.content.size() == 1 ? std::optional<Member>(element.content[0] != 0)
                                         : std::nullopt;
    case bit_string_tag:
      return decode_bit_string(element.content);
    case integer_tag:
      return to_member(decode_ber_integer(element.content));
    case unsigned_tag:
      return to_member(decode_ber_unsigned(element.content));
    case float_tag:
      return decode_float(element.content);
    case utc_time_tag:
      return to_member(decode_utc_time(element.content));
    default:
      return std::monostate{};
  }
}

std::optional<std::size_t> append_leaves(ByteView bytes, int depth, std::vector<Member>& members) {
  std::size_t entry_count = 0;
  for (ByteReader reader(bytes); !reader.get_remaining().empty(); ++entry_count) {
    const auto element = read_ber_element(reader);
    if (!element) {
      return std::nullopt;
    }
    if (element->tag == array_tag || element->tag == structure_tag) {
      if (depth == max_nesting_depth || !append_leaves(element->content, depth + 1, members)) {
        return std::nullopt;
      }
      continue;
    }
    const auto leaf = decode_leaf(*element);
    if (!leaf || members.size() == max_member_count) {
      return std::nullopt;
    }
    members.push_back(*leaf);
  }
  return entry_count;
}

}  // namespace

bool is_test_or_blocked(BitString quality) {
  constexpr unsigned test_bit = 11;
  constexpr unsigned operator_blocked_bit = 12;
  return quality.is_set(test_bit) || quality.is_set(operator_blocked_bit);
}

bool is_usable_quality(BitString quality) {
  return !quality.is_set(0) && !quality.is_set(1) && !is_test_or_blocked(quality);
}

std::optional<double> get_number(const Member& member) {
  if (const auto* real = std::get_if<double>(&member)) {
    return *real;
  }
  if (const auto* integer = std::get_if<std::int64_t>(&member)) {
    return static_cast<double>(*integer);
  }
  if (const auto* natural = std::get_if<std::uint64_t>(&member)) {
    return static_cast<double>(*natural);
  }
  return std::nullopt;
}

std::optional<BitString> get_position(const Member& member) {
  if (const auto* is_closed = std::get_if<bool>(&member)) {
    return *is_closed ? position_closed : position_open;
  }
  const auto* bits = std::get_if<BitString>(&member);
  return bits != nullptr && bits->bit_count == position_open.bit_count ? std::optional(*bits)
                                                                       : std::nullopt;
}

std::optional<bool> are_qualities_usable(std::span<const std::uint32_t> indices,
                                         std::span<const Member> members) {
  bool is_usable = true;
  for (const std::uint32_t index : indices) {
    const auto* const bits = std::get_if<BitString>(&members[index]);
    if (bits == nullptr || bits->bit_count < quality_good.bit_count) {
      return std::nullopt;
    }
    is_usable &= is_usable_quality(*bits);
  }
  return is_usable;
}

void encode_members(std::span<const Member> members, Bytes& bytes) {
  bytes.clear();
  for (const Member& member : members) {
    std::visit(MemberEncoder{bytes}, member);
  }
}

std::optional<std::size_t> decode_members(ByteView bytes, std::vector<Member>& members) {
  members.clear();
  return append_leaves(bytes, 0, members);
}

void append_utc_time(Bytes& bytes, std::uint8_t tag, TimePoint time) {
  const auto microseconds = static_cast<std::uint64_t>(time.time_since_epoch().count());
  const std::uint64_t fraction =
      (microseconds % microseconds_per_second << time_fraction_bits) / microseconds_per_second;
  const std::size_t content_offset = begin_ber_element(bytes, tag);
  append_big_endian(bytes, microseconds / microseconds_per_second, 4);
  append_big_endian(bytes, fraction, 3);
  bytes.push_back(time_quality);
  end_ber_element(bytes, content_offset);
}

std::optional<TimePoint> decode_utc_time(ByteView content) {
  if (content.size() != 8) {
    return std::nullopt;
  }
  ByteReader reader(content);
  const std::uint64_t seconds = reader.read_big_endian(4);
  const std::uint64_t fraction = reader.read_big_endian(3);
  // Rounding to nearest makes a whole number of microseconds survive the round trip.
  const std::uint64_t microseconds =
      (fraction * microseconds_per_second + (1U << (time_fraction_bits - 1))) >> time_fraction_bits;
  return TimePoint(Duration(seconds * microseconds_per_second + microseconds));
}

}  // namespace ras::goose
