#pragma once

// A controller's deployed_model.json, which `rasctl model provision` writes.

#include <filesystem>

#include "arming/types/settings.hpp"
#include "base/time.hpp"

namespace ras {

/// The revision of the grid model that the nodes' files are for.
struct DeployedModel {
  std::uint64_t revision = 0;
  TimePoint committed_at{};
  GridModel grid;
  /// Those in force when the files were written.
  Settings settings;
};

std::string format_deployed_model(const DeployedModel& model);
/// Throws InputError naming the file.
DeployedModel load_deployed_model(const std::filesystem::path& path);

/// Applies a JSON file to settings: the members to change, or a revision as `GET /settings` has it.
/// Throws InputError naming the file.
Settings load_settings_file(const GridModel& model, const Settings& settings,
                            const std::filesystem::path& path);

}  // namespace ras
