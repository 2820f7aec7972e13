#include "net/goose/ber.hpp"

#include <bit>

namespace ras::goose {
namespace {

constexpr std::uint8_t long_length_flag = 0x80;
constexpr std::uint8_t multibyte_tag_mask = 0x1F;
constexpr std::size_t max_length_size = 4;

}  // namespace

ByteView ByteReader::read_bytes(std::size_t size) {
  if (size > remaining_.size()) {
    has_failed_ = true;
    remaining_ = {};
    return {};
  }
  const ByteView bytes = remaining_.first(size);
  remaining_ = remaining_.subspan(size);
  return bytes;
}

std::uint64_t ByteReader::read_big_endian(std::size_t size) {
  std::uint64_t value = 0;
  for (const std::uint8_t byte : read_bytes(size)) {
    value = value << 8U | byte;
  }
  return value;
}

std::optional<BerElement> read_ber_element(ByteReader& reader) {
  const std::uint8_t tag = reader.read_byte();
  std::uint64_t length = reader.read_byte();
  if (length >= long_length_flag) {
    const std::size_t length_size = length - long_length_flag;
    if (length_size == 0 || length_size > max_length_size) {
      return std::nullopt;
    }
    length = reader.read_big_endian(length_size);
  }
  const ByteView content = reader.read_bytes(length);
  if (reader.has_failed() || (tag & multibyte_tag_mask) == multibyte_tag_mask) {
    return std::nullopt;
  }
  return BerElement{tag, content};
}

std::optional<std::int64_t> decode_ber_integer(ByteView content) {
  if (content.empty() || content.size() > sizeof(std::int64_t)) {
    return std::nullopt;
  }
  const std::size_t unused_bits = 64 - 8 * content.size();
  const std::uint64_t value = ByteReader(content).read_big_endian(content.size());
  return static_cast<std::int64_t>(value << unused_bits) >> unused_bits;
}

std::optional<std::uint64_t> decode_ber_unsigned(ByteView content) {
  if (content.size() > 1 && content.front() == 0) {
    content = content.subspan(1);
  }
  if (content.empty() || content.size() > sizeof(std::uint64_t)) {
    return std::nullopt;
  }
  return ByteReader(content).read_big_endian(content.size());
}

void append_big_endian(Bytes& bytes, std::uint64_t value, std::size_t size) {
  while (size-- > 0) {
    bytes.push_back(static_cast<std::uint8_t>(value >> (8 * size)));
  }
}

void overwrite_big_endian(Bytes& bytes, std::size_t offset, std::uint64_t value, std::size_t size) {
  while (size-- > 0) {
    bytes[offset++] = static_cast<std::uint8_t>(value >> (8 * size));
  }
}

void append_ber_element(Bytes& bytes, std::uint8_t tag, ByteView content) {
  const std::size_t content_offset = begin_ber_element(bytes, tag);
  bytes.insert(bytes.end(), content.begin(), content.end());
  end_ber_element(bytes, content_offset);
}

void append_ber_integer(Bytes& bytes, std::uint8_t tag, std::int64_t value) {
  const auto magnitude = static_cast<std::uint64_t>(value < 0 ? ~value : value);
  const std::size_t size = std::bit_width(magnitude) / 8 + 1;
  bytes.push_back(tag);
  bytes.push_back(static_cast<std::uint8_t>(size));
  append_big_endian(bytes, static_cast<std::uint64_t>(value), size);
}

std::size_t begin_ber_element(Bytes& bytes, std::uint8_t tag) {
  bytes.push_back(tag);
  bytes.push_back(0);
  return bytes.size();
}

void end_ber_element(Bytes& bytes, std::size_t content_offset) {
  const std::size_t length = bytes.size() - content_offset;
  if (length < long_length_flag) {
    bytes[content_offset - 1] = static_cast<std::uint8_t>(length);
    return;
  }
  const std::size_t length_size = length > 0xFF ? 2 : 1;
  bytes[content_offset - 1] = static_cast<std::uint8_t>(long_length_flag | length_size);
  bytes.insert(bytes.begin() + static_cast<std::ptrdiff_t>(content_offset), length_size, 0);
  overwrite_big_endian(bytes, content_offset, length, length_size);
}

}  // namespace ras::goose
