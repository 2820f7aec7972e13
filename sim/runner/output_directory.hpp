#pragma once

#include <filesystem>

#include "base/file_descriptor.hpp"

namespace ras::sim {

/// A run's output directory, locked against other runs.
class OutputDirectory {
 public:
  /// Creates the directory, and removes what an earlier run wrote there and nothing else. Throws
  /// InputError if it cannot be written, is in use, or has other files with the names of results.
  explicit OutputDirectory(const std::filesystem::path& path);

  /// Absolute.
  const std::filesystem::path& get_path() const { return path_; }
  /// Holds the configuration, the disk and the standard error of each process.
  std::filesystem::path get_cluster_path() const { return path_ / "cluster"; }
  std::filesystem::path get_tables_path() const { return path_ / "tables"; }

 private:
  void remove_earlier_results() const;

  std::filesystem::path path_;
  FileDescriptor lock_;
};

enum class Access : std::uint8_t { usual, owner_only };

/// Replaces the file atomically. Throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text,
                     Access access = Access::usual);

}  // namespace ras::sim
