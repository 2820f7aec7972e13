#pragma once

// A list of integers in bytes. Each is stored plus 1 in LEB128, so that only the list's terminator
// is a zero byte. A list has no length that an insertion would change, and memchr finds its end.

#include <algorithm>
#include <cstring>

#include "base/bytes.hpp"

namespace ras {

/// Maps 0, -1, 1, -2 to 0, 1, 2, 3.
constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1U ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t decode_zigzag(std::uint64_t number) {
  return static_cast<std::int64_t>(number >> 1U ^ -(number & 1U));
}

/// bytes is a vector of any integer type.
void append_number(auto& bytes, std::uint64_t number) {
  for (++number; number >= 0x80; number >>= 7U) {
    bytes.push_back(static_cast<std::uint8_t>(number | 0x80U));
  }
  bytes.push_back(static_cast<std::uint8_t>(number));
}

/// Never reads past the terminator: from there on, each number is UINT64_MAX.
class NumberReader {
 public:
  /// A zero byte must follow, or be at, next.
  explicit NumberReader(const std::uint8_t* next) : next_(next) {}

  bool has_next() const { return *next_ != 0; }
  const std::uint8_t* get_position() const { return next_; }

  std::uint64_t read_number() {
    std::uint64_t number = *next_;
    if (number - 1 < 0x7F) [[likely]] {
      ++next_;
      return number - 1;
    }
    number = 0;
    for (unsigned shift = 0; has_next(); shift = std::min(shift + 7, 63U)) {
      number |= std::uint64_t{*next_ & 0x7FU} << shift;
      if (*next_++ < 0x80) {
        break;
      }
    }
    return number - 1;
  }

 private:
  const std::uint8_t* next_;
};

/// Removes the first list from bytes. If bytes has no terminator, it removes everything, and
/// returns an empty list.
inline NumberReader take_number_list(ByteView& bytes) {
  static constexpr std::uint8_t terminator = 0;
  const ByteView list = bytes;
  const auto* const end =
      list.empty() ? nullptr
                   : static_cast<const std::uint8_t*>(std::memchr(list.data(), 0, list.size()));
  bytes = end != nullptr ? list.subspan(end + 1 - list.data()) : ByteView{};
  return NumberReader(end != nullptr ? list.data() : &terminator);
}

}  // namespace ras
