#pragma once

// The subset of the Basic Encoding Rules (ITU-T X.690) that GOOSE uses: one-byte tags and
// definite lengths.

#include <optional>

#include "base/bytes.hpp"

namespace ras::goose {

/// Reads from the front of a buffer. A read past the end yields zeros or an empty view and sets a
/// flag, so that a decoder can check once, before it acts.
class ByteReader {
 public:
  explicit ByteReader(ByteView bytes) : remaining_(bytes) {}

  ByteView read_bytes(std::size_t size);
  std::uint64_t read_big_endian(std::size_t size);
  std::uint8_t read_byte() { return static_cast<std::uint8_t>(read_big_endian(1)); }

  ByteView get_remaining() const { return remaining_; }
  bool has_failed() const { return has_failed_; }

 private:
  ByteView remaining_;
  bool has_failed_ = false;
};

struct BerElement {
  std::uint8_t tag = 0;
  ByteView content;
};

std::optional<BerElement> read_ber_element(ByteReader& reader);
std::optional<std::int64_t> decode_ber_integer(ByteView content);
/// Also accepts a value whose encoder omitted the leading zero byte, as many devices do.
std::optional<std::uint64_t> decode_ber_unsigned(ByteView content);

void append_big_endian(Bytes& bytes, std::uint64_t value, std::size_t size);
void overwrite_big_endian(Bytes& bytes, std::size_t offset, std::uint64_t value, std::size_t size);

void append_ber_element(Bytes& bytes, std::uint8_t tag, ByteView content);
void append_ber_integer(Bytes& bytes, std::uint8_t tag, std::int64_t value);
/// Appends a tag and returns the offset of its content, to be passed to end_ber_element.
std::size_t begin_ber_element(Bytes& bytes, std::uint8_t tag);
/// Sets the element's length to all that was appended since begin_ber_element; at most 65,535.
void end_ber_element(Bytes& bytes, std::size_t content_offset);

}  // namespace ras::goose
