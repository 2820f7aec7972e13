#pragma once

// Synchronization between a real-time thread and ordinary ones, in which the real-time thread
// never waits for the scheduler to run an ordinary one.

#include <pthread.h>

#include <atomic>
#include <cstdint>
#include <optional>

#include "base/time.hpp"

namespace ras {

/// A mutex with priority inheritance: a holder that was preempted runs at its waiter's priority.
class InheritingMutex {
 public:
  InheritingMutex();
  InheritingMutex(const InheritingMutex&) = delete;
  InheritingMutex& operator=(const InheritingMutex&) = delete;
  ~InheritingMutex();

  void lock();
  void unlock();

 private:
  pthread_mutex_t mutex_{};
};

/// Replaces a condition variable, whose notification in glibc can wait until an earlier waiter has
/// run. A waiter calls get_count, checks its condition, and then waits for the count to change.
class EventCount {
 public:
  std::uint32_t get_count() const { return count_; }
  /// Call after making the condition true. It never blocks.
  void notify_all();
  /// May return early.
  void wait_for_change(std::uint32_t count, std::optional<Duration> timeout = std::nullopt) const;

 private:
  std::atomic<std::uint32_t> count_ = 0;
  mutable std::atomic<std::uint32_t> waiter_count_ = 0;
};

}  // namespace ras
