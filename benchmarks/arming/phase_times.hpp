#pragma once

#include <fmt/format.h>

#include <chrono>
#include <ctime>

#include "base/phase_marks.hpp"
#include "base/quantile.hpp"

namespace ras {

struct ElapsedTime {
  double wall_ms = 0;
  /// Of all threads.
  double cpu_ms = 0;

  ElapsedTime operator-(const ElapsedTime& other) const {
    return {wall_ms - other.wall_ms, cpu_ms - other.cpu_ms};
  }
  void operator+=(const ElapsedTime& other) {
    wall_ms += other.wall_ms;
    cpu_ms += other.cpu_ms;
  }
};

inline ElapsedTime read_clocks() {
  const auto now = std::chrono::steady_clock::now().time_since_epoch();
  return {std::chrono::duration<double, std::milli>(now).count(),
          1000 * double(std::clock()) / CLOCKS_PER_SEC};
}

/// The times of the calculations of one kind, and of their phases.
class PhaseTimes {
 public:
  /// prints_phases prints this calculation's phases, with their ends on perf's CLOCK_MONOTONIC.
  ElapsedTime measure_time(const auto& function, bool prints_phases) {
    const ElapsedTime start = read_clocks();
    ElapsedTime phase_start = start;
    set_phase_observer([&](std::string_view name) {
      const ElapsedTime now = read_clocks();
      const ElapsedTime time = now - std::exchange(phase_start, now);
      get_phase_total(name) += time;
      if (prints_phases) {
        fmt::print("  {:<20} {:7.1f} ms, CPU {:7.1f} ms, ends at {:.6f}\n", name, time.wall_ms,
                   time.cpu_ms, now.wall_ms / 1000);
      }
    });
    function();
    mark_phase_end("remainder");
    set_phase_observer({});
    return totals_.emplace_back(read_clocks() - start);
  }

  std::size_t get_count() const { return totals_.size(); }

  void print_totals(std::string_view name) const {
    std::vector<double> walls_ms;
    ElapsedTime sum;
    for (const ElapsedTime& time : totals_) {
      walls_ms.push_back(time.wall_ms);
      sum += time;
    }
    fmt::print("{0}_wall_ms {1:.1f} max {2:.1f} {0}_cpu_ms {3:.1f} count {4}\n", name,
               select_quantile(walls_ms, 0.5), std::ranges::max(walls_ms),
               sum.cpu_ms / double(get_count()), get_count());
  }

  void print_phase_means() const {
    for (const auto& [name, total] : phase_totals_) {
      fmt::print("  {:<20} {:7.1f} ms, CPU {:7.1f} ms\n", name, total.wall_ms / double(get_count()),
                 total.cpu_ms / double(get_count()));
    }
  }

 private:
  using PhaseTotal = std::pair<std::string_view, ElapsedTime>;

  ElapsedTime& get_phase_total(std::string_view name) {
    const auto total = std::ranges::find(phase_totals_, name, &PhaseTotal::first);
    return total != phase_totals_.end() ? total->second
                                        : phase_totals_.emplace_back(name, ElapsedTime{}).second;
  }

  std::vector<ElapsedTime> totals_;
  /// In the order of their first occurrence.
  std::vector<PhaseTotal> phase_totals_;
};

}  // namespace ras
