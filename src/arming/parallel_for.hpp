#pragma once

#include <algorithm>
#include <atomic>
#include <exception>
#include <thread>
#include <vector>

namespace ras {

/// Calls function(index) for each index below count, on the caller and on up to thread_count - 1
/// more threads. The order is unspecified, so each call must write to its own result only.
/// Each thread calls its own copy of function, which may therefore hold scratch space.
/// The first exception ends the loop, and is rethrown on the caller.
template <typename Function>
void run_parallel_for(std::size_t count, std::size_t thread_count, const Function& function) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic_flag has_failed;
  std::exception_ptr error;
  const auto run_worker = [&] {
    try {
      Function own_function = function;
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        own_function(index);
      }
    } catch (...) {
      next_index = count;
      if (!has_failed.test_and_set()) {
        error = std::current_exception();
      }
    }
  };
  std::vector<std::jthread> workers;
  for (std::size_t worker = 1; worker < std::min(thread_count, count); ++worker) {
    workers.emplace_back(run_worker);
  }
  run_worker();
  workers.clear();
  if (error) {
    std::rethrow_exception(error);
  }
}

/// run_parallel_for with one call function(begin, size) for each chunk of up to chunk_size indices.
template <typename Function>
void run_parallel_chunks(std::size_t count, std::size_t chunk_size, std::size_t thread_count,
                         Function function) {
  run_parallel_for((count + chunk_size - 1) / chunk_size, thread_count,
                   [=, function = std::move(function)](std::size_t chunk) mutable {
                     function(chunk * chunk_size, std::min(chunk_size, count - chunk * chunk_size));
                   });
}

}  // namespace ras
