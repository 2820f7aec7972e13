#pragma once

// Bounds the cores that API requests can take from the table computation. Connections, reads and
// commands each have their own quota, so that no number of reads delays a command.

#include <semaphore.h>

#include <atomic>

#include "base/time.hpp"

namespace ras::api {

/// A counting semaphore. That of libstdc++ 12 spins, and can lose a wake-up.
class CpuQuota {
 public:
  explicit CpuQuota(unsigned core_count) { sem_init(&semaphore_, 0, core_count); }
  CpuQuota(const CpuQuota&) = delete;
  CpuQuota& operator=(const CpuQuota&) = delete;
  ~CpuQuota() { sem_destroy(&semaphore_); }

  /// Releases any core that the calling thread holds, and waits until it may run.
  void acquire_core();
  /// The same, unless it has waited for timeout and over max_waiter_count threads are waiting. It
  /// then returns false, and the thread has a core of its earlier quota again.
  bool try_acquire_core(Duration timeout, int max_waiter_count);
  /// Releases the calling thread's core, and returns its quota; nullptr if it holds none.
  static CpuQuota* release_core();

 private:
  sem_t semaphore_{};
  /// The threads in try_acquire_core.
  std::atomic<int> waiter_count_ = 0;
};

/// Lets another request use the calling thread's core while this thread waits.
class BlockingSection {
 public:
  BlockingSection() : quota_(CpuQuota::release_core()) {}
  BlockingSection(const BlockingSection&) = delete;
  BlockingSection& operator=(const BlockingSection&) = delete;
  ~BlockingSection();

 private:
  CpuQuota* quota_;
};

}  // namespace ras::api
