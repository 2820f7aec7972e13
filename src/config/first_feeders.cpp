#include "config/first_feeders.hpp"

#include <fstream>
#include <set>

#include "base/codec.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"

namespace ras {
namespace {

std::optional<ElementNumbering> load_numbering(const std::filesystem::path& directory) {
  try {
    return decode<ElementNumbering>(as_byte_view(read_file(directory / first_feeders_file_name)));
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

bool is_renumbered(const ElementNumbering& stored, const ElementNumbering& provisioned) {
  std::set<std::string_view> stored_names;
  for (const auto& [id, name] : stored) {
    stored_names.insert(name);
  }
  return !std::ranges::equal(stored, provisioned, [&](const auto& before, const auto& after) {
    return before == after || (before.first == after.first && !stored_names.contains(after.second));
  });
}

Bytes encode_numbering(const ElementNumbering& numbering) {
  return encode(numbering);
}

bool has_first_release_layout(const NodeConfig& config) {
  return config.layout.deployment_id == 0 && config.layout.substation_count == UINT32_MAX;
}

FirstFeeders::FirstFeeders(const NodeConfig& config)
    : node_directory_(config.default_table_path.parent_path()),
      data_directory_(config.data_directory),
      numbering_(config.node.role == Role::substation ? load_numbering(node_directory_)
                                                      : std::nullopt),
      has_first_release_ids_(
          has_first_release_layout(config) ||
          (config.layout.deployment_id == 0 && config.layout.model_revision > 0)) {}

void FirstFeeders::check_copy_exists() const {
  const auto is_stored = [&](const char* name) {
    std::error_code ignored_error;
    return std::filesystem::is_regular_file(data_directory_ / name, ignored_error);
  };
  if (numbering_ && !has_first_release_ids_ && !is_stored(first_feeders_file_name) &&
      (is_stored(file_names::journal) || is_stored(file_names::stored_default))) {
    throw InputError(
        "{0}: the data is from an earlier provisioning, and has no {1} to verify its feeder IDs; "
        "if "
        "a controller has accepted this provisioning, copy {2} there, or else move the directory "
        "away",
        data_directory_.string(), first_feeders_file_name,
        (node_directory_ / first_feeders_file_name).string());
  }
}

void FirstFeeders::check_stored_copy() const {
  if (!numbering_) {
    return;
  }
  if (const auto stored = load_numbering(data_directory_);
      stored && is_renumbered(*stored, *numbering_)) {
    throw InputError(
        "{}: the feeders or their order differ from those that the data in {} refers to; provision "
        "every node from a controller's first_grid.json, or else move the data directory away",
        (node_directory_ / first_feeders_file_name).string(), data_directory_.string());
  }
}

void FirstFeeders::store_copy() const {
  if (numbering_ && !load_numbering(data_directory_)) {
    // Not synced or checked, so that a faulty disk prevents no start. A torn copy does not decode.
    std::ofstream(data_directory_ / first_feeders_file_name) << as_text(encode(*numbering_));
  }
}

}  // namespace ras
