#pragma once

#include <fmt/format.h>

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/time.hpp"
#include "sim/audit/host_stalls.hpp"

namespace ras::sim::audit {

/// The promises, then the scenario's [expect] table, then the completeness of the run itself.
enum class Promise : std::uint8_t { p1, p2, p3, p4, p5, p6, p7, p8, expect, run };
inline constexpr std::size_t promise_count = 10;

struct PromiseResult {
  std::size_t checked_count = 0;
  std::size_t violated_count = 0;
  /// The first Findings::max_message_count.
  std::vector<std::string> violations;
  /// How often each stated exception applied.
  std::map<std::string, std::size_t> exceptions;
};

struct EventFigures {
  std::size_t target_count = 0;
  /// Of the last reachable target.
  std::optional<Duration> latency;
  Duration max_floor{};
};

struct ShedFigures {
  double entry_mw = 0;
  double shed_mw = 0;
};

struct Findings {
  static constexpr std::size_t max_message_count = 2000;

  std::array<PromiseResult, promise_count> promises;
  /// The violations that are a trip or a report which did come, but late.
  std::size_t late_count = 0;
  /// The missed deadlines that a stall of the host explains.
  std::size_t stalled_count = 0;
  /// The wrong sheds that a long stall may have caused. They still count against the scheme.
  std::size_t stall_suspect_count = 0;
  std::vector<Duration> trip_latencies;
  std::vector<Duration> report_latencies;
  /// First reports of targets that were tripped on time, and how many of them were "unconfirmed".
  std::size_t healthy_report_count = 0;
  std::size_t unconfirmed_report_count = 0;
  /// By event ID, and by the ID of the episode's first event.
  std::map<std::string, EventFigures> events;
  std::map<std::string, ShedFigures> episodes;

  /// Counts one check, with the message if it failed. Returns is_kept.
  template <typename... Arguments>
  bool check(Promise promise, bool is_kept, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
    PromiseResult& result = promises[static_cast<std::size_t>(promise)];
    ++result.checked_count;
    if (!is_kept && result.violated_count++ < max_message_count) {
      result.violations.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
    }
    return is_kept;
  }

  void add_exception(Promise promise, const std::string& reason) {
    ++promises[static_cast<std::size_t>(promise)].exceptions[reason];
  }

  /// Classifies a violation that is a missed deadline. A result that never came has no latency.
  void count_miss(const HostStalls& stalls, TimePoint start, Duration deadline,
                  std::optional<Duration> latency) {
    late_count += latency ? 1 : 0;
    stalled_count += stalls.explains_miss(start, deadline, latency) ? 1 : 0;
  }

  std::size_t count_violations() const {
    std::size_t count = 0;
    for (const PromiseResult& result : promises) {
      count += result.violated_count;
    }
    return count;
  }
};

inline double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace ras::sim::audit
