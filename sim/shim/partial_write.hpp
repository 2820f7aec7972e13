#pragma once

#include <cstdint>
#include <random>
#include <span>
#include <string>

namespace ras::sim {

/// The unit that a disk writes atomically.
inline constexpr std::size_t sector_size = 512;

/// What a file held before one write or truncation.
struct UndoRecord {
  std::uint64_t file_size = 0;
  std::uint64_t offset = 0;
  /// The part of the file that was overwritten or cut off, from offset on.
  std::string bytes;
};

/// Returns a file's content before the writes of the records, which are oldest first.
std::string undo_writes(std::string content, std::span<const UndoRecord> records);

/// Returns what a power loss leaves of a file, given its latest content and the records of its
/// unsynced writes, oldest first. With equal probability, it keeps:
/// - none of the writes;
/// - all of them;
/// - a prefix of them, the last one torn at a sector boundary;
/// - a different prefix for each sector and for the file's size, as when the disk reorders
///   writes. A sector that was never written reads as zeros.
std::string make_partial_content(std::string content, std::span<const UndoRecord> records,
                                 std::mt19937_64& random);

}  // namespace ras::sim
