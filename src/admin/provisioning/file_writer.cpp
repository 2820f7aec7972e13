#include "admin/provisioning/file_writer.hpp"

#include <fcntl.h>

#include "base/files.hpp"

namespace ras {

void FileWriter::write(const std::filesystem::path& path, std::string_view content,
                       FileAccess access) {
  const std::string temporary_path = path.string() + ".tmp";
  write_file(temporary_path, as_byte_view(content), access == FileAccess::owner_only ? 0600 : 0644);
  std::filesystem::rename(temporary_path, path);
}

void FileWriter::write_shared(const std::filesystem::path& path, std::string_view content) {
  const auto original = paths_by_content_.find(content);
  if (original == paths_by_content_.end()) {
    paths_by_content_.emplace(content, path);
    return write(path, content);
  }
  std::error_code link_error;
  const std::string temporary_path = path.string() + ".tmp";
  // An interrupted run may have left a link there.
  std::filesystem::remove(temporary_path);
  std::filesystem::create_hard_link(original->second, temporary_path, link_error);
  // The file system may have no hard links.
  if (link_error) {
    return write(path, content);
  }
  std::filesystem::rename(temporary_path, path);
}

void replace_with_later_time(const std::filesystem::path& path,
                             const std::function<void()>& replace_file) {
  std::error_code error;
  const auto min_time = std::filesystem::last_write_time(path, error) + std::chrono::seconds(1);
  replace_file();
  if (!error && std::filesystem::last_write_time(path) < min_time) {
    std::filesystem::last_write_time(path, min_time);
  }
}

void sync_file_system(const std::filesystem::path& directory) {
  const FileDescriptor file(check_system_call(::open(directory.c_str(), O_RDONLY | O_CLOEXEC),
                                              "open " + directory.string()));
  check_system_call(::syncfs(file.get()), "sync " + directory.string());
}

}  // namespace ras
