#include "scheme/table/column_codec.hpp"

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

}  // namespace

Bytes encode_columns(const Columns& columns, std::uint32_t format_version) {
  return compress_bytes(encode(EncodedSection{format_version, columns}));
}

ColumnReader::ColumnReader(ByteView bytes, std::initializer_list<std::size_t> column_counts)
    : offsets_(std::max(column_counts)) {
  const auto content = decompress_bytes(bytes, max_section_size);
  auto section = content ? decode<EncodedSection>(*content) : std::nullopt;
  if (section && section->format_version >= 1 && section->format_version <= column_counts.size() &&
      section->columns.size() == std::data(column_counts)[section->format_version - 1]) {
    format_version_ = section->format_version;
    columns_ = std::move(section->columns);
    is_valid_ = true;
  }
  columns_.resize(offsets_.size());
  for (const auto& column : columns_) {
    unclaimed_counts_.push_back(std::ssize(column));
  }
}

std::uint32_t ColumnReader::read(std::size_t column, std::int64_t base, std::int64_t minimum,
                                 std::int64_t end) {
  require(offsets_[column] < columns_[column].size());
  if (is_valid_) {
    const std::int64_t difference = columns_[column][offsets_[column]++];
    require(difference >= minimum - base && difference < end - base);
    if (is_valid_) {
      return static_cast<std::uint32_t>(base + difference);
    }
  }
  return static_cast<std::uint32_t>(minimum);
}

std::size_t ColumnReader::read_count(std::size_t column, std::size_t item_column) {
  const std::uint32_t count = read(column, 0, 0, unclaimed_counts_[item_column] + 1);
  unclaimed_counts_[item_column] -= count;
  return count;
}

std::uint32_t ColumnReader::read_ascending(std::size_t column, std::int64_t& next,
                                           std::int64_t end) {
  const std::uint32_t value = read(column, next, next, end);
  next = std::int64_t{value} + 1;
  return value;
}

bool ColumnReader::is_complete() const {
  return is_valid_ &&
         std::ranges::equal(offsets_, columns_, {}, {}, &std::vector<std::int64_t>::size);
}

}  // namespace ras
