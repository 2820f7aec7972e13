#include "field/daemon/stored_files.hpp"

#include "base/files.hpp"
#include "config/file_names.hpp"

namespace ras {
namespace {

const char* get_file_name(StoredFile file) {
  return file == StoredFile::journal ? file_names::journal : file_names::stored_default;
}

}  // namespace

Bytes read_stored_file(const std::filesystem::path& data_directory, StoredFile file) {
  std::string content;
  try {
    content = read_file(data_directory / get_file_name(file));
    // A process that was killed may have renamed the file into place without syncing the rename.
    sync_path(data_directory);
    // The directory itself may be a copy that has just been restored.
    sync_path(data_directory / "..");
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): what was read is used.
  }
  return {content.begin(), content.end()};
}

void write_stored_file(const std::filesystem::path& data_directory, const FileWrite& write) {
  const std::filesystem::path path = data_directory / get_file_name(write.file);
  // The file's first write, or its reading at the start, has made the directory durable.
  if (!std::filesystem::exists(path)) {
    create_directories_durably(data_directory);
  }
  write_file_durably(path, write.content);
}

}  // namespace ras
