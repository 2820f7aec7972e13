#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>

namespace ras {

enum class FileAccess : std::uint8_t { readable, owner_only };

/// Writes the thousands of small files of a deployment. Each replaces its predecessor atomically,
/// and none is synced: call sync_file_system once at the end.
class FileWriter {
 public:
  static void write(const std::filesystem::path& path, std::string_view content,
                    FileAccess access = FileAccess::readable);
  /// Writes a readable file, as a hard link if this writer has written the same content before.
  void write_shared(const std::filesystem::path& path, std::string_view content);

 private:
  std::map<std::string, std::filesystem::path, std::less<>> paths_by_content_;
};

/// Makes everything on the directory's file system durable.
void sync_file_system(const std::filesystem::path& directory);

/// Calls replace_file, and leaves the file's modification time at least a second after its earlier
/// one. rsync skips a file with the same size and the same time in whole seconds.
void replace_with_later_time(const std::filesystem::path& path,
                             const std::function<void()>& replace_file);

}  // namespace ras
