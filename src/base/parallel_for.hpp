#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <exception>
#include <functional>

namespace ras {

/// While one exists, the loops of the background threads pause before their next index. A lower
/// priority is not enough: it still shares a core's caches and execution units, and the kernel
/// finds no idle processor for a thread that wakes. Only one may exist at a time.
class ForegroundScope {
 public:
  /// The pause ends after max_duration, so that slow foreground work cannot starve the background.
  explicit ForegroundScope(std::chrono::steady_clock::duration max_duration);
  ForegroundScope(const ForegroundScope&) = delete;
  ForegroundScope& operator=(const ForegroundScope&) = delete;
  ~ForegroundScope();
};

/// For the calling thread, and the helpers that it starts later.
void mark_background_thread();
/// Returns at once on any other thread.
void wait_for_foreground();

/// Calls task on the calling thread, and on each of up to helper_count other threads that wakes
/// before any call has returned. Returns once all calls have. A busy host therefore cannot delay
/// the caller with a helper that has not started. The helpers belong to the calling thread, have
/// its priority at their first use, and end with it. A nested call shares them. task must not
/// throw.
void run_with_helpers(std::size_t helper_count, const std::function<void()>& task);

/// Calls function(index) for each index below count, on the caller and on up to thread_count - 1
/// more threads. The order is unspecified, so each call must write to its own result only.
/// Each thread calls its own copy of function, which may therefore hold scratch space.
/// The first exception ends the loop, and is rethrown on the caller.
template <typename Function>
void run_parallel_for(std::size_t count, std::size_t thread_count, const Function& function) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic_flag has_failed;
  std::exception_ptr error;
  run_with_helpers(std::max<std::size_t>(1, std::min(thread_count, count)) - 1, [&] {
    try {
      Function own_function = function;
      for (std::size_t index = next_index++; index < count; index = next_index++) {
        wait_for_foreground();
        own_function(index);
      }
    } catch (...) {
      next_index = count;
      if (!has_failed.test_and_set()) {
        error = std::current_exception();
      }
    }
  });
  if (error) {
    std::rethrow_exception(error);
  }
}

/// run_parallel_for over independent functions, which start in their order. With one thread they
/// run one after the other.
void run_concurrently(std::size_t thread_count,
                      std::initializer_list<std::function<void()>> functions);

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
