#include "config/data_directory.hpp"

#include <fstream>

#include "base/errors.hpp"
#include "config/file_names.hpp"
#include "config/first_feeders.hpp"

namespace ras {
namespace {

bool mark_data_directory(const NodeConfig& config) {
  const std::filesystem::path path = config.data_directory / file_names::deployment_mark;
  std::uint32_t stored_id = 0;
  // The mark is not synced, so that no start waits for the disk. A torn one lacks its line end.
  if (std::ifstream file(path); file >> stored_id && file.get() == '\n') {
    if (stored_id != config.layout.deployment_id) {
      throw InputError(
          "{}: the data is from deployment_id {}, but {} has {}; move the directory away",
          config.data_directory.string(), stored_id, file_names::scheme,
          config.layout.deployment_id);
    }
    return true;
  }
  // A node with a faulty disk must still start. It raises disk_failure at its first real write.
  std::error_code ignored_error;
  std::filesystem::create_directories(config.data_directory, ignored_error);
  std::ofstream(path) << config.layout.deployment_id << '\n';
  return false;
}

}  // namespace

bool claim_data_directory(const NodeConfig& config) {
  std::error_code error;
  const bool is_empty = std::filesystem::is_empty(config.data_directory, error) ||
                        error == std::errc::no_such_file_or_directory;
  const FirstFeeders first_feeders(config);
  first_feeders.check_copy_exists();
  const bool was_marked = mark_data_directory(config);
  first_feeders.check_stored_copy();
  if (is_empty) {
    first_feeders.store_copy();
  }
  return was_marked;
}

bool has_deployment_mark(const NodeConfig& config) {
  std::error_code ignored_error;
  return std::filesystem::exists(config.data_directory / file_names::deployment_mark,
                                 ignored_error);
}

}  // namespace ras
