#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <random>

namespace ras::sim {

/// What a data directory held before its unsynced changes. The shim records it before each
/// change, and the runner restores it to simulate a power loss.
///
/// It assumes the least that POSIX promises: a file's content is durable once the file is synced,
/// and a created, renamed or removed name once its directory is synced. Writes through
/// mmap or stdio buffers are not seen.
class UndoLog {
 public:
  /// Both paths are canonical.
  UndoLog(const std::filesystem::path& fault_directory, std::filesystem::path data_directory);

  /// Whether the canonical path is the data directory or under it.
  bool contains(const std::filesystem::path& path) const;

  /// Call before changing the file's size or its bytes in [offset, offset + size).
  void record_content(int descriptor, std::uint64_t offset, std::uint64_t size) const;
  /// Call before creating, replacing or removing the name.
  void record_name(const std::filesystem::path& path) const;
  /// Call after syncing a file, and after creating one, since inode numbers are reused.
  void commit_content(int descriptor) const;
  void commit_names(const std::filesystem::path& directory) const;

  /// Undoes every unsynced change. With a tear_seed, a directory instead keeps all its changed
  /// names or none, and a file keeps what make_partial_content selects.
  void roll_back(std::optional<std::uint64_t> tear_seed) const;
  void clear() const;

 private:
  std::filesystem::path get_content_log_path(std::uint64_t inode) const;
  std::filesystem::path get_name_log_directory(const std::filesystem::path& directory) const;
  void restore_names(const std::filesystem::path& directory) const;
  void restore_content(const std::filesystem::path& path,
                       std::optional<std::mt19937_64>& random) const;

  std::filesystem::path log_directory_;
  std::filesystem::path data_directory_;
};

}  // namespace ras::sim
