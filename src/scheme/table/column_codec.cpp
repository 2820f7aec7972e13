#include "scheme/table/column_codec.hpp"

#include <utility>

#include "base/codec.hpp"
#include "base/fields.hpp"
#include "scheme/table/compression.hpp"

namespace ras {
namespace {

constexpr std::size_t max_section_size = 4 << 20;

struct EncodedSection {
  std::uint32_t format_version = 0;
  Columns columns;

  RAS_FIELDS(format_version, columns)
};

/// Reads the MessagePack arrays and integers of an EncodedSection. Every node decodes every table,
/// and the library's object tree would be over half of that cost.
class IntegerParser {
 public:
  explicit IntegerParser(ByteView bytes)
      : begin_(bytes.data()), next_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool is_complete() const { return is_valid_ && next_ == end_; }
  std::size_t get_offset() const { return static_cast<std::size_t>(next_ - begin_); }

  /// At most the number of bytes that remain; 0 after a failure.
  std::size_t read_array_size() {
    const auto type = read_big_endian<std::uint8_t>();
    std::size_t size = type & 0x0FU;
    if (type == 0xDC) {
      size = read_big_endian<std::uint16_t>();
    } else if (type == 0xDD) {
      size = read_big_endian<std::uint32_t>();
    } else {
      is_valid_ = is_valid_ && (type & 0xF0U) == 0x90;
    }
    is_valid_ = is_valid_ && std::cmp_less_equal(size, end_ - next_);
    return is_valid_ ? size : 0;
  }

  std::int64_t read_integer() {
    const auto type = read_big_endian<std::int8_t>();
    return type >= -32 ? type : read_wide_integer(static_cast<std::uint8_t>(type));
  }

 private:
  std::int64_t read_wide_integer(std::uint8_t type) {
    switch (type) {
      case 0xCC:
        return read_big_endian<std::uint8_t>();
      case 0xCD:
        return read_big_endian<std::uint16_t>();
      case 0xCE:
        return read_big_endian<std::uint32_t>();
      case 0xD0:
        return read_big_endian<std::int8_t>();
      case 0xD1:
        return read_big_endian<std::int16_t>();
      case 0xD2:
        return read_big_endian<std::int32_t>();
      default:
        const auto value = read_big_endian<std::int64_t>();
        is_valid_ = is_valid_ && (type == 0xD3 || (type == 0xCF && value >= 0));
        return value;
    }
  }

  template <typename Integer>
  Integer read_big_endian() {
    if (std::cmp_less(end_ - next_, sizeof(Integer))) {
      is_valid_ = false;
      return 0;
    }
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < sizeof(Integer); ++index) {
      value = value << 8U | *next_++;
    }
    return static_cast<Integer>(value);
  }

  const std::uint8_t* begin_;
  const std::uint8_t* next_;
  const std::uint8_t* end_;
  bool is_valid_ = true;
};

}  // namespace

Bytes encode_columns(const Columns& columns, std::uint32_t format_version) {
  return compress_bytes(encode(EncodedSection{format_version, columns}));
}

ColumnReader::ColumnReader(ByteView bytes, std::initializer_list<std::size_t> column_counts)
    : columns_(std::max(column_counts)),
      content_(decompress_bytes(bytes, max_section_size).value_or(Bytes{})) {
  IntegerParser parser(content_);
  if (parser.read_array_size() != 2) {
    return;
  }
  const std::int64_t format_version = parser.read_integer();
  const std::size_t column_count = parser.read_array_size();
  if (format_version < 1 || format_version > std::ssize(column_counts) ||
      column_count != std::data(column_counts)[format_version - 1]) {
    return;
  }
  for (Column& column : std::span(columns_).first(column_count)) {
    const std::size_t size = parser.read_array_size();
    const std::size_t begin = parser.get_offset();
    for (std::size_t index = 0; index < size; ++index) {
      parser.read_integer();
    }
    column = {begin, parser.get_offset(), static_cast<std::int64_t>(size)};
  }
  is_valid_ = parser.is_complete();
  format_version_ = is_valid_ ? static_cast<std::uint32_t>(format_version) : 0;
}

std::int64_t ColumnReader::take_wide_value(Column& column) const {
  IntegerParser parser(ByteView(content_).subspan(column.next));
  const std::int64_t value = parser.read_integer();
  column.next += parser.get_offset();
  return value;
}

std::size_t ColumnReader::read_count(std::size_t column, std::size_t item_column) {
  const std::uint32_t count = read(column, 0, 0, columns_[item_column].unclaimed_count + 1);
  columns_[item_column].unclaimed_count -= count;
  return count;
}

std::uint32_t ColumnReader::read_ascending(std::size_t column, std::int64_t& next,
                                           std::int64_t end) {
  const std::uint32_t value = read(column, next, next, end);
  next = std::int64_t{value} + 1;
  return value;
}

bool ColumnReader::is_complete() const {
  return is_valid_ && std::ranges::all_of(
                          columns_, [](const Column& column) { return column.next == column.end; });
}

}  // namespace ras
