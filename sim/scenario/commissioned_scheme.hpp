#pragma once

// What a rehearsal takes from a commissioned scheme: its grid, its settings and its timing. It
// provisions nodes of its own, so it opens no key, no node.toml and no data directory.

#include <filesystem>

#include "arming/types/settings.hpp"
#include "scheme/protocol/timing.hpp"

namespace ras::sim {

struct CommissionedScheme {
  GridModel grid;
  Settings settings;
  /// Both are absent for a grid file.
  std::optional<std::uint32_t> controller_count;
  std::optional<timing::Settings> timing;
  bool is_monitor_only = false;
  /// What the test bed changes, for the operator.
  std::vector<std::string> notes;
  /// What was read, which a run must not overwrite.
  std::vector<std::filesystem::path> sources;
};

/// Each path may be empty, but not both of the first. grid_file replaces the deployment's grid, and
/// settings_file changes the settings. Throws InputError.
CommissionedScheme load_commissioned_scheme(const std::filesystem::path& deployment,
                                            const std::filesystem::path& grid_file,
                                            const std::filesystem::path& settings_file);

}  // namespace ras::sim
