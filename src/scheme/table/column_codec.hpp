#pragma once

// A section is a few columns of small integers. Values of one kind stand together and sorted
// lists are stored as differences, which is what makes a section compress.

#include <optional>

#include "base/bytes.hpp"

namespace ras {

using Columns = std::vector<std::vector<std::int64_t>>;

Bytes encode_columns(const Columns& columns, std::uint32_t format_version = 1);

/// Reads each column from its start. After any failure is_complete() is false and every read
/// returns its minimum, so a decoder can run to its end and check once.
class ColumnReader {
 public:
  /// column_counts is by format version, from 1, in ascending order.
  ColumnReader(ByteView bytes, std::initializer_list<std::size_t> column_counts);

  /// 0 if the bytes are not a section.
  std::uint32_t get_format_version() const { return format_version_; }

  /// Returns base plus the column's next value, which must lie in [minimum, end).
  std::uint32_t read(std::size_t column, std::int64_t base = 0, std::int64_t minimum = 0,
                     std::int64_t end = std::int64_t{1} << 32) {
    Column& source = columns_[column];
    if (is_valid_ && source.next < source.end) {
      const std::int64_t difference = take_value(source);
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
  void require(bool condition) { is_valid_ = is_valid_ && condition; }

  /// Whether nothing failed and every value was read.
  bool is_complete() const;

 private:
  struct Column {
    /// Its unread values, as offsets in content_.
    std::size_t next = 0;
    std::size_t end = 0;
    /// Items that read_count has not promised yet. Bounds what a decoder allocates.
    std::int64_t unclaimed_count = 0;
  };

  /// The constructor has checked that the bytes at column.next are an integer.
  std::int64_t take_value(Column& column) const {
    const auto first_byte = static_cast<std::int8_t>(content_[column.next]);
    if (first_byte < min_one_byte_value) {
      return take_wide_value(column);
    }
    ++column.next;
    return first_byte;
  }
  std::int64_t take_wide_value(Column& column) const;

  static constexpr std::int8_t min_one_byte_value = -32;

  std::vector<Column> columns_;
  /// Read in place: as 64-bit values, a section would take more memory than its decoded table.
  Bytes content_;
  std::uint32_t format_version_ = 0;
  bool is_valid_ = false;
};

}  // namespace ras
