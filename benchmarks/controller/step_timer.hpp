#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <map>
#include <numeric>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace ras {

/// The calling thread's CPU time, which other jobs on the host do not inflate.
inline Duration read_thread_clock() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec / 1000);
}

/// Collects the CPU time of each named step.
class StepTimer {
 public:
  void measure_step(const std::string& name, const auto& run_step) {
    const Duration start = read_thread_clock();
    run_step();
    durations_[name].push_back(read_thread_clock() - start);
  }

  void print_results() {
    fmt::print("{:32}{:>12}{:>12}{:>12}\n", "step", "median us", "mean us", "max us");
    for (auto& [name, durations] : durations_) {
      std::ranges::sort(durations);
      const Duration total = std::reduce(durations.begin(), durations.end());
      fmt::print("{:32}{:12}{:12}{:12}\n", name, durations[durations.size() / 2].count(),
                 total.count() / std::ssize(durations), durations.back().count());
    }
  }

 private:
  std::map<std::string, std::vector<Duration>> durations_;
};

}  // namespace ras
