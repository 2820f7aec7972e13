#pragma once

// The steps that `settings set`, `settings rollback` and `import` share.

#include "arming/settings.hpp"
#include "rasctl/command.hpp"

namespace ras::rasctl {

struct ChangeOptions {
  bool is_preview = false;
  std::optional<std::uint64_t> expected_revision;
  std::string comment;
};

void add_change_options(CLI::App& command, ChangeOptions& options);

struct CurrentSettings {
  std::uint64_t revision = 0;
  Settings settings;
};

CurrentSettings fetch_settings(Session& session);

/// Previews or commits the settings, and prints the result. The commit is refused if anyone has
/// changed the settings since current was fetched. Commits nothing if they are equal.
void submit_settings(Session& session, const ChangeOptions& options, const CurrentSettings& current,
                     const Settings& settings);
void submit_rollback(Session& session, const ChangeOptions& options, std::uint64_t target_revision);

/// "gains.17" and the name of contingency 17, before and after, for each element of changes.
void print_changes(const GridModel& grid, const Json& changes);

}  // namespace ras::rasctl
