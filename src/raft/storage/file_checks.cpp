#include "raft/storage/file_checks.hpp"

#include <endian.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>

#include "base/files.hpp"

namespace ras {
namespace {

constexpr std::streamoff write_version_offset = 18;
constexpr int max_write_version = 2;
/// The last byte of the schema format number, which is the only one that SQLite reads.
constexpr std::streamoff schema_format_offset = 47;
constexpr int max_schema_format = 4;
constexpr std::size_t log_header_size = 32;
constexpr std::size_t frame_header_size = 24;
/// SQLite's default, which RaftStore keeps. The header's own value may be the damaged one.
constexpr std::size_t frame_size = frame_header_size + 4096;

using LogChecksum = std::array<std::uint32_t, 2>;

std::uint32_t read_word(ByteView bytes, std::size_t offset) {
  std::uint32_t word = 0;
  std::memcpy(&word, &bytes[offset], sizeof word);
  return word;
}

LogChecksum read_checksum(ByteView header) {
  return {be32toh(read_word(header.last(8), 0)), be32toh(read_word(header.last(8), 4))};
}

LogChecksum extend_checksum(LogChecksum checksum, ByteView bytes) {
  for (std::size_t offset = 0; offset < bytes.size(); offset += 8) {
    checksum[0] += read_word(bytes, offset) + checksum[1];
    checksum[1] += read_word(bytes, offset + 4) + checksum[0];
  }
  return checksum;
}

}  // namespace

bool has_invalid_header_version(const std::filesystem::path& database_path) {
  std::ifstream file(database_path, std::ios::binary);
  return file.seekg(write_version_offset).get() > max_write_version ||
         file.seekg(schema_format_offset).get() > max_schema_format;
}

bool has_damaged_transaction(const std::filesystem::path& write_ahead_log_path) {
  const std::string content =
      std::filesystem::exists(write_ahead_log_path) ? read_file(write_ahead_log_path) : "";
  const ByteView log = as_byte_view(content);
  if (log.size() < log_header_size) {
    return false;
  }
  LogChecksum previous = read_checksum(log.first(log_header_size));
  const bool is_header_valid = extend_checksum({}, log.first(log_header_size - 8)) == previous;
  bool has_invalid_checksum = !is_header_valid;
  bool follows_commit = false;
  for (ByteView rest = log.subspan(log_header_size); rest.size() >= frame_size;
       rest = rest.subspan(frame_size)) {
    const ByteView header = rest.first(frame_header_size);
    const ByteView page = rest.first(frame_size).subspan(frame_header_size);
    // A frame with another salt is left over from before a checkpoint.
    const bool is_valid =
        (!is_header_valid || std::ranges::equal(header.subspan(8, 8), log.subspan(16, 8))) &&
        extend_checksum(extend_checksum(previous, header.first(8)), page) == read_checksum(header);
    if (is_valid && follows_commit && has_invalid_checksum) {
      return true;
    }
    has_invalid_checksum |= !is_valid;
    follows_commit = read_word(header, 4) != 0;
    previous = read_checksum(header);
  }
  return false;
}

}  // namespace ras
