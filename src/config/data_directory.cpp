#include "config/data_directory.hpp"

#include <fstream>

#include "base/errors.hpp"
#include "config/file_names.hpp"
#include "config/first_feeders.hpp"

namespace ras {
namespace {

/// A mark is not synced, so that no start waits for the disk. A torn one lacks its line end.
template <typename T>
std::optional<T> read_mark(const std::filesystem::path& path) {
  T value{};
  std::ifstream file(path);
  return file >> value && file.get() == '\n' ? std::optional(value) : std::nullopt;
}

/// A node with a faulty disk must still start. It raises disk_failure at its first real write.
void write_mark(const std::filesystem::path& path, const auto& value) {
  std::error_code ignored_error;
  std::filesystem::create_directories(path.parent_path(), ignored_error);
  std::ofstream(path) << value << '\n';
}

bool mark_data_directory(const NodeConfig& config) {
  const std::filesystem::path path = config.data_directory / file_names::deployment_mark;
  const auto stored_id = read_mark<std::uint32_t>(path);
  if (!stored_id) {
    write_mark(path, config.layout.deployment_id);
  } else if (stored_id != config.layout.deployment_id) {
    throw InputError(
        "{}: the data is from deployment_id {}, but {} has {}; move the directory away",
        config.data_directory.string(), *stored_id, file_names::scheme,
        config.layout.deployment_id);
  }
  return stored_id.has_value();
}

/// A field node's files hold its own trips, reports and shares. The controllers' data is
/// replicated.
void mark_field_node(const NodeConfig& config) {
  const std::filesystem::path path = config.data_directory / file_names::node_mark;
  const std::string node = to_string(config.node);
  const auto stored_node = read_mark<std::string>(path);
  if (!stored_node) {
    write_mark(path, node);
  } else if (stored_node != node) {
    throw InputError("{}: the data is from {}, but this node is {}; move the directory away",
                     config.data_directory.string(), *stored_node, node);
  }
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
  if (config.node.role != Role::controller) {
    mark_field_node(config);
  }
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
