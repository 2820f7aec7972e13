#pragma once

// Checks the records of a run against the promises. See docs/testing.md.

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

namespace ras::sim {

/// The scenario's [expect] table.
struct Expectations {
  std::optional<std::uint64_t> min_events;
  std::optional<std::uint64_t> min_largest_event_trips;
  std::optional<std::uint64_t> max_default_trips;
};

struct AuditResult {
  bool has_passed = false;

  /// Whether every violation is a missed deadline of a node whose processor was taken.
  bool is_explained_by_stalls = false;
  /// For a terminal: the figures, each promise, and each violation.
  std::string text;
};

/// Reads the records, run.json, grid.json and tables/ in the directory, and writes summary.json
/// and summary.txt there. Throws InputError, naming file and line, for a missing or bad record.
AuditResult audit_run(const std::filesystem::path& directory);

}  // namespace ras::sim
