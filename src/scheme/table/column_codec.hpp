#pragma once

// A section is a few columns of small integers. Values of one kind stand together and sorted
// lists are stored as differences, which is what makes a section compress.

#include <optional>

#include "scheme/table/compression.hpp"

namespace ras {

using Columns = std::vector<std::vector<std::int64_t>>;

/// As MessagePack integers.
Bytes encode_columns(const Columns& columns, std::uint32_t format_version = 1);
/// As PackedColumn reads them.
Bytes encode_packed_columns(const Columns& columns, std::uint32_t format_version);

/// A view of fixed-width integers: the low byte of each, then the second byte of each, and so on.
struct PackedColumn {
  const std::uint8_t* bytes = nullptr;
  std::size_t size = 0;
  /// In bytes. 0 if all values are equal.
  std::size_t width = 0;
  /// Is added to each stored value.
  std::int64_t minimum = 0;

  /// Requires index < size.
  std::int64_t operator[](std::size_t index) const {
    auto value = static_cast<std::uint64_t>(minimum);
    for (std::size_t byte = 0; byte < width; ++byte) {
      value += std::uint64_t{bytes[byte * size + index]} << (8 * byte);
    }
    return static_cast<std::int64_t>(value);
  }
};

/// Reads each column from its start. After any failure is_complete() is false and every read
/// returns its minimum, so a decoder can run to its end and check once.
class ColumnReader {
 public:
  /// column_counts is by format version, from 1. The versions from
  /// first_packed_version are those of encode_packed_columns.
  ColumnReader(SectionContent content, std::initializer_list<std::size_t> column_counts,
               std::uint32_t first_packed_version = UINT32_MAX);
  ColumnReader(ByteView frame, std::initializer_list<std::size_t> column_counts,
               std::uint32_t first_packed_version = UINT32_MAX)
      : ColumnReader(decompress_section(frame), column_counts, first_packed_version) {}

  /// 0 if the bytes are not a section.
  std::uint32_t get_format_version() const { return format_version_; }
  /// Owns the bytes of every PackedColumn of this reader.
  const SectionContent& get_content() const { return content_; }

  /// Returns base plus the column's next value, which must lie in [minimum, end).
  std::uint32_t read(std::size_t column, std::int64_t base = 0, std::int64_t minimum = 0,
                     std::int64_t end = std::int64_t{1} << 32) {
    Column& source = columns_[column];
    if (is_valid_ && source.next < source.values.size) {
      const std::int64_t difference = source.values[source.next++];
      if (difference >= minimum - base && difference < end - base) {
        return static_cast<std::uint32_t>(base + difference);
      }
    }
    is_valid_ = false;
    return static_cast<std::uint32_t>(minimum);
  }
  /// Reads the length of a list that takes at least one value of item_column for each item.
  std::size_t read_count(std::size_t column, std::size_t item_column);
  /// The next item of a strictly ascending list; next is one more than the previous item.
  std::uint32_t read_ascending(std::size_t column, std::int64_t& next, std::int64_t end);
  /// Takes a whole column, which must have size values, without checking them.
  PackedColumn take_column(std::size_t column, std::size_t size);
  /// Takes a whole column whose values range from 0 to at most 255.
  ByteView take_bytes(std::size_t column);
  void require(bool condition) { is_valid_ = is_valid_ && condition; }

  /// Whether nothing failed and every value was read.
  bool is_complete() const;

 private:
  struct Column {
    PackedColumn values;
    std::size_t next = 0;
    /// Items that read_count has promised. Bounds what a decoder allocates.
    std::size_t claimed_count = 0;
  };

  /// Returns false unless the layouts describe exactly the bytes of content_ from offset.
  bool assign_columns(const Columns& layouts, std::size_t offset);

  std::vector<Column> columns_;
  SectionContent content_;
  std::uint32_t format_version_ = 0;
  bool is_valid_ = false;
};

}  // namespace ras
