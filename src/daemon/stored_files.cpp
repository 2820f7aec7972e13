#include "daemon/stored_files.hpp"

#include "common/files.hpp"

namespace ras {
namespace {

const char* get_file_name(StoredFile file) {
  return file == StoredFile::journal ? "journal" : "default.table";
}

}  // namespace

Bytes read_stored_file(const std::filesystem::path& data_directory, StoredFile file) {
  std::string content;
  try {
    content = read_file(data_directory / get_file_name(file));
    // A process that was killed may have renamed the file into place without syncing the rename.
    sync_path(data_directory);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): what was read is used.
  }
  return {content.begin(), content.end()};
}

void write_stored_file(const std::filesystem::path& data_directory, const FileWrite& write) {
  create_directories_durably(data_directory);
  write_file_durably(data_directory / get_file_name(write.file), write.content);
}

}  // namespace ras
