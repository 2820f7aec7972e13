#pragma once

// Checks the records of a run against the promises. See docs/testing.md.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

namespace ras::sim {

/// The limits of the scenario's [expect] table, by key.
using Expectations = std::map<std::string, double>;

/// A key that ends in "_mw" limits a power, and any other a count.
std::vector<std::string> list_expectation_keys();

struct AuditResult {
  /// Whether no promise or expectation was violated. The grid can still have been insecure.
  bool has_passed = false;
  /// Whether every violation is a missed deadline of a node whose processor was taken.
  bool is_explained_by_stalls = false;
  /// For a terminal: the physical outcome, the figures, each promise, and each violation.
  std::string text;
};

/// Reads the records, run.json, grid.json and tables/ in the directory, and writes summary.json
/// and summary.txt there. Throws InputError, naming file and line, for a missing or bad record.
AuditResult audit_run(const std::filesystem::path& directory);

}  // namespace ras::sim
