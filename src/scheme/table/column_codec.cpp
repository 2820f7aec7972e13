#include "scheme/table/column_codec.hpp"

#include <bit>
#include <utility>

#include "base/codec.hpp"
#include "base/fields.hpp"

namespace ras {
namespace {

struct EncodedSection {
  std::uint32_t format_version = 0;
  Columns columns;

  RAS_FIELDS(format_version, columns)
};

/// In a packed section, each of EncodedSection::columns has these values, and the bytes follow.
enum LayoutField : std::uint8_t { layout_size, layout_width, layout_minimum, layout_field_count };

/// Reads the MessagePack arrays and integers of an EncodedSection, without the library's object
/// tree, which would take 24 bytes for each.
class IntegerParser {
 public:
  explicit IntegerParser(ByteView bytes)
      : begin_(bytes.data()), next_(bytes.data()), end_(bytes.data() + bytes.size()) {}

  bool is_valid() const { return is_valid_; }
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

/// Returns the layouts, and appends one part to parts for each byte of each column's width.
Columns pack_columns(const Columns& columns, std::vector<Bytes>& parts) {
  Columns layouts;
  layouts.reserve(columns.size());
  for (const std::vector<std::int64_t>& column : columns) {
    const auto [minimum, maximum] =
        column.empty() ? std::ranges::minmax_result<std::int64_t>{} : std::ranges::minmax(column);
    const auto get_offset = [base = static_cast<std::uint64_t>(minimum)](std::int64_t value) {
      return static_cast<std::uint64_t>(value) - base;
    };
    const auto width = static_cast<int>((std::bit_width(get_offset(maximum)) + 7) / 8);
    layouts.push_back({std::ssize(column), width, minimum});
    for (int byte = 0; byte < width; ++byte) {
      std::ranges::transform(column, parts.emplace_back(column.size()).begin(),
                             [&](std::int64_t value) { return get_offset(value) >> (8 * byte); });
    }
  }
  return layouts;
}

}  // namespace

Bytes encode_columns(const Columns& columns, std::uint32_t format_version) {
  return compress_bytes(encode(EncodedSection{format_version, columns}));
}

Bytes encode_packed_columns(const Columns& columns, std::uint32_t format_version) {
  std::vector<Bytes> parts(1);
  const EncodedSection header{format_version, pack_columns(columns, parts)};
  parts.front() = encode(header);
  return compress_parts(parts);
}

ColumnReader::ColumnReader(SectionContent content, std::initializer_list<std::size_t> column_counts,
                           std::uint32_t first_packed_version)
    : columns_(std::max(column_counts)), content_(std::move(content)) {
  IntegerParser parser(*content_);
  if (parser.read_array_size() != 2) {
    return;
  }
  const std::int64_t format_version = parser.read_integer();
  const std::size_t column_count = parser.read_array_size();
  if (format_version < 1 || format_version > std::ssize(column_counts) ||
      column_count != std::data(column_counts)[format_version - 1]) {
    return;
  }
  Columns columns(column_count);
  for (std::vector<std::int64_t>& column : columns) {
    column.resize(parser.read_array_size());
    std::ranges::generate(column, [&] { return parser.read_integer(); });
  }
  std::size_t offset = parser.get_offset();
  const bool is_packed = format_version >= first_packed_version;
  if (!parser.is_valid() || (!is_packed && offset != content_->size())) {
    return;
  }
  if (!is_packed) {
    std::vector<Bytes> parts;
    columns = pack_columns(columns, parts);
    Bytes packed;
    for (const Bytes& part : parts) {
      packed.insert(packed.end(), part.begin(), part.end());
    }
    content_ = std::make_shared<const Bytes>(std::move(packed));
    offset = 0;
  }
  is_valid_ = assign_columns(columns, offset);
  format_version_ = is_valid_ ? static_cast<std::uint32_t>(format_version) : 0;
}

bool ColumnReader::assign_columns(const Columns& layouts, std::size_t offset) {
  // A column of equal values takes no bytes.
  std::size_t value_count = 0;
  for (std::size_t index = 0; index < layouts.size(); ++index) {
    const std::vector<std::int64_t>& layout = layouts[index];
    if (layout.size() != layout_field_count) {
      return false;
    }
    const auto size = static_cast<std::size_t>(layout[layout_size]);
    const auto width = static_cast<std::size_t>(layout[layout_width]);
    if (size > max_section_size - value_count || width > sizeof(std::int64_t) ||
        size * width > content_->size() - offset) {
      return false;
    }
    columns_[index].values = {content_->data() + offset, size, width, layout[layout_minimum]};
    offset += size * width;
    value_count += size;
  }
  return offset == content_->size();
}

std::size_t ColumnReader::read_count(std::size_t column, std::size_t item_column) {
  Column& items = columns_[item_column];
  const std::uint32_t count =
      read(column, 0, 0, static_cast<std::int64_t>(items.values.size - items.claimed_count) + 1);
  items.claimed_count += count;
  return count;
}

std::uint32_t ColumnReader::read_ascending(std::size_t column, std::int64_t& next,
                                           std::int64_t end) {
  const std::uint32_t value = read(column, next, next, end);
  next = std::int64_t{value} + 1;
  return value;
}

PackedColumn ColumnReader::take_column(std::size_t column, std::size_t size) {
  Column& source = columns_[column];
  require(source.values.size == size);
  source.next = source.values.size;
  return source.values;
}

ByteView ColumnReader::take_bytes(std::size_t column) {
  const PackedColumn values = take_column(column, columns_[column].values.size);
  require(values.size == 0 || (values.width == 1 && values.minimum == 0));
  return is_valid_ ? ByteView(values.bytes, values.size) : ByteView{};
}

bool ColumnReader::is_complete() const {
  return is_valid_ && std::ranges::all_of(columns_, [](const Column& column) {
           return column.next == column.values.size;
         });
}

}  // namespace ras
