#pragma once

// The steps that `settings set`, `settings rollback` and `import` share.

#include "admin/rasctl/command.hpp"
#include "arming/types/settings.hpp"

namespace ras::rasctl {

struct ChangeOptions {
  bool is_preview = false;
  std::optional<std::uint64_t> expected_revision;
  std::string comment;
};

void add_change_options(CLI::App& command, ChangeOptions& options);
/// Throws CommandError if --expected-revision is another one.
void check_revision(const ChangeOptions& options, std::uint64_t current_revision);

struct CurrentSettings {
  std::uint64_t revision = 0;
  Settings settings;
};

CurrentSettings fetch_settings(Session& session);

/// Previews or commits the settings, and prints the result. The commit is refused if anyone has
/// changed the settings since current was fetched. Equal settings are committed too, so that an
/// earlier change whose outcome is unknown cannot take effect afterwards.
void submit_settings(Session& session, const ChangeOptions& options, const CurrentSettings& current,
                     const Settings& settings);
void submit_rollback(Session& session, const ChangeOptions& options, std::uint64_t target_revision);

/// "gains.17" and the name of contingency 17, before and after, for each element of changes.
void print_changes(const GridModel& grid, const Json& changes);

/// The import limit, the entries and the zones of a preview.
void print_entry_changes(const GridModel& grid, const Json& preview);

}  // namespace ras::rasctl
