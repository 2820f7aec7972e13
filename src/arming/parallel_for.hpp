#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace ras {

/// Calls function(index) for each index below count, on the caller and on up to thread_count - 1
/// more threads. The order is unspecified, so each call must write to its own result only.
template <typename Function>
void run_parallel_for(std::size_t count, std::size_t thread_count, const Function& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_worker = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::jthread> workers;
  for (std::size_t worker = 1; worker < std::min(thread_count, count); ++worker) {
    workers.emplace_back(run_worker);
  }
  run_worker();
}

}  // namespace ras
