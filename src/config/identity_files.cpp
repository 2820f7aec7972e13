#include "config/identity_files.hpp"

#include "base/bytes.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "config/first_feeders.hpp"

namespace ras {

IdentityFiles::IdentityFiles(const std::filesystem::path& data_directory) {
  for (const char* name :
       {file_names::deployment_mark, file_names::node_mark, file_names::first_grid,
        file_names::first_grid_changed, first_feeders_file_name}) {
    contents_[data_directory / name] = std::nullopt;
  }
  restore_missing_files();
}

void IdentityFiles::restore_missing_files() {
  for (auto& [path, content] : contents_) {
    try {
      const bool is_present = std::filesystem::exists(path);
      if (is_present && !content) {
        content = read_file(path);
      } else if (!is_present && content) {
        create_directories_durably(path.parent_path());
        write_file_durably(path, as_byte_view(*content));
      }
    } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next call retries.
    }
  }
}

}  // namespace ras
