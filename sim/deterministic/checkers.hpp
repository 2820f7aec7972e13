#pragma once

// One checker for each promise. docs/simulation.md lists what each checks and assumes.

#include <fmt/core.h>

#include "sim/deterministic/analysis.hpp"

namespace ras::sim::deterministic {

struct RuleCounts {
  std::uint64_t checked = 0;
  /// Cases outside the promise's assumptions. A rule that skips most cases proves little.
  std::uint64_t skipped = 0;
  std::uint64_t violated = 0;
};

/// A rule is named like "P4 single operation", by a string literal.
struct Findings {
  std::map<std::string_view, RuleCounts> rules;
  /// The first violation of each rule.
  std::vector<std::string> violations;

  /// Returns is_applicable, and counts a skipped case if it is false.
  bool assume(std::string_view rule, bool is_applicable) {
    rules[rule].skipped += is_applicable ? 0 : 1;
    return is_applicable;
  }

  /// describe_violation is called only on a violation.
  template <typename Describe>
  void check(std::string_view rule, bool holds, Describe describe_violation) {
    RuleCounts& counts = rules[rule];
    ++counts.checked;
    if (!holds && counts.violated++ == 0) {
      violations.push_back(fmt::format("{}: {}", rule, describe_violation()));
    }
  }
};

std::string describe_command(const CommandTrace& command);
std::string describe_event(const DetectionTrace& detection);

void check_versions(const Analysis& analysis, Findings& findings);            // P1
void check_trip_deadlines(const Analysis& analysis, Findings& findings);      // P2
void check_reports(const Analysis& analysis, Findings& findings);             // P3
void check_single_operation(const Analysis& analysis, Findings& findings);    // P4
void check_total_shed(const Analysis& analysis, Findings& findings);          // P5
void check_makeup(const Analysis& analysis, Findings& findings);              // P5
void check_restored_feeders(const Analysis& analysis, Findings& findings);    // P5
void check_degraded_operation(const Analysis& analysis, Findings& findings);  // P6
void check_durability(const Analysis& analysis, Findings& findings);          // P7
void check_security(const Analysis& analysis, Findings& findings);            // P8
void check_alarms(const Analysis& analysis, Findings& findings);              // P1, P5, P8

Findings check_promises(const Analysis& analysis);

}  // namespace ras::sim::deterministic
