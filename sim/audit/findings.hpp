#pragma once

#include <fmt/format.h>

#include <concepts>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "sim/audit/physical_outcome.hpp"

namespace ras::sim::audit {

/// The fact of the ground truth that made a failure unavoidable; nullptr if there is none.
using Excuse = const char*;

/// The first of the arguments that is not nullptr.
Excuse choose_excuse(auto... excuses) {
  Excuse chosen = nullptr;
  ((chosen = chosen != nullptr ? chosen : excuses), ...);
  return chosen;
}

inline Excuse excuse_if(bool condition, Excuse excuse) {
  return condition ? excuse : nullptr;
}

struct Verdict {
  // NOLINTNEXTLINE(google-explicit-constructor): most checks admit no excuse.
  Verdict(bool is_promise_kept) : is_kept(is_promise_kept) {}
  Verdict(bool is_promise_kept, std::invocable auto find_excuse)
      : is_kept(is_promise_kept), excuse(is_kept ? nullptr : find_excuse()) {}

  bool is_kept;
  Excuse excuse = nullptr;
};

struct RuleCounts {
  std::size_t checked = 0;
  /// The failures with no excuse.
  std::size_t violated = 0;
  /// The other failures, by excuse.
  std::map<std::string_view, std::size_t> excused;

  void add_counts(const RuleCounts& other) {
    checked += other.checked;
    violated += other.violated;
    for (const auto& [excuse, count] : other.excused) {
      excused[excuse] += count;
    }
  }
};

struct LossFigures {
  std::size_t target_count = 0;
  /// Of the last reachable target.
  std::optional<Duration> latency;
  NodeId last_substation;
  Duration max_floor{};
  /// The entry and the shed in MW, if the loss is the first of an episode.
  std::optional<std::pair<double, double>> episode_mw;
};

struct Findings {
  static constexpr std::size_t max_message_count = 2000;

  PhysicalOutcome physical_outcome;
  /// A rule's name starts with its promise, as in "P2 trip deadline".
  std::map<std::string_view, RuleCounts> rules;
  /// "RULE: MESSAGE", for the first max_message_count violations of each rule.
  std::vector<std::string> violations;
  std::size_t violation_count = 0;
  /// The violations that are a trip or a report which did come, but late.
  std::size_t late_count = 0;
  /// The missed deadlines that a stall of the late node's processor explains.
  std::size_t stalled_count = 0;

  std::vector<Duration> trip_latencies;
  std::vector<Duration> report_latencies;
  /// First reports of targets that were tripped on time, and how many of them were "unconfirmed".
  std::size_t healthy_report_count = 0;
  std::size_t unconfirmed_report_count = 0;
  /// By index in RunRecords::losses.
  std::map<std::size_t, LossFigures> losses;

  /// Counts one check, with the message if it is a violation. Returns false for a violation.
  template <typename... Arguments>
  bool check(std::string_view rule, Verdict verdict, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
    RuleCounts& counts = rules[rule];
    ++counts.checked;
    if (verdict.excuse != nullptr) {
      ++counts.excused[verdict.excuse];
    }
    if (verdict.is_kept || verdict.excuse != nullptr) {
      return true;
    }
    ++violation_count;
    if (counts.violated++ < max_message_count) {
      violations.push_back(
          fmt::format("{}: {}", rule, fmt::format(format, std::forward<Arguments>(arguments)...)));
    }
    return false;
  }
};

}  // namespace ras::sim::audit
