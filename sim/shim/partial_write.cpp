#include "sim/shim/partial_write.hpp"

#include <algorithm>
#include <map>
#include <vector>

namespace ras::sim {
namespace {

/// Which writes have reached the disk.
struct SurvivingWrites {
  std::size_t file_size = 0;
  /// For each sector of the file, how many of the writes it reflects.
  std::vector<std::size_t> write_counts;
};

std::size_t count_sectors(std::size_t size) {
  return (size + sector_size - 1) / sector_size;
}

SurvivingWrites select_prefix(std::size_t write_count, std::size_t file_size) {
  return {file_size, std::vector(count_sectors(file_size), write_count)};
}

SurvivingWrites select_torn_write(std::size_t index, const UndoRecord& record,
                                  std::size_t size_after, std::mt19937_64& random) {
  const std::size_t end =
      size_after > record.file_size ? size_after : record.offset + record.bytes.size();
  const std::size_t first_sector = std::min(record.offset, end) / sector_size;
  const std::size_t first_lost_sector =
      std::uniform_int_distribution(first_sector, count_sectors(end))(random);
  SurvivingWrites surviving = select_prefix(
      index, std::max(record.file_size, std::min(size_after, first_lost_sector * sector_size)));
  std::fill_n(surviving.write_counts.begin(),
              std::min(first_lost_sector, surviving.write_counts.size()), index + 1);
  return surviving;
}

SurvivingWrites select_writes(std::size_t final_size, std::span<const UndoRecord> records,
                              std::mt19937_64& random) {
  const auto get_size_after = [&](std::size_t write_count) {
    return write_count < records.size() ? records[write_count].file_size : final_size;
  };
  switch (random() % 4) {
    case 0:
      return select_prefix(0, get_size_after(0));
    case 1:
      return select_prefix(records.size(), final_size);
    case 2: {
      const std::size_t index = random() % records.size();
      return select_torn_write(index, records[index], get_size_after(index + 1), random);
    }
    default: {
      std::uniform_int_distribution<std::size_t> write_count(0, records.size());
      SurvivingWrites surviving = select_prefix(0, get_size_after(write_count(random)));
      std::ranges::generate(surviving.write_counts, [&] { return write_count(random); });
      return surviving;
    }
  }
}

}  // namespace

std::string undo_writes(std::string content, std::span<const UndoRecord> records) {
  for (; !records.empty(); records = records.first(records.size() - 1)) {
    const UndoRecord& record = records.back();
    content.resize(record.file_size);
    if (!record.bytes.empty()) {
      record.bytes.copy(&content[record.offset], std::string::npos);
    }
  }
  return content;
}

std::string make_partial_content(std::string content, std::span<const UndoRecord> records,
                                 std::mt19937_64& random) {
  const SurvivingWrites surviving = select_writes(content.size(), records, random);
  std::map<std::size_t, std::vector<std::size_t>, std::greater<>> offsets_by_write_count;
  for (std::size_t sector = 0; sector < surviving.write_counts.size(); ++sector) {
    offsets_by_write_count[surviving.write_counts[sector]].push_back(sector * sector_size);
  }
  std::string result(surviving.file_size, '\0');
  for (const auto& [write_count, offsets] : offsets_by_write_count) {
    content = undo_writes(std::move(content), records.subspan(write_count));
    records = records.first(write_count);
    for (const std::size_t offset : offsets) {
      if (offset < content.size()) {
        content.copy(&result[offset], std::min(sector_size, result.size() - offset), offset);
      }
    }
  }
  return result;
}

}  // namespace ras::sim
