#pragma once

// Bounds the cores that API requests can take from the table computation.

#include <semaphore.h>

namespace ras::api {

/// A counting semaphore. That of libstdc++ 12 spins, and can lose a wake-up.
class CpuQuota {
 public:
  explicit CpuQuota(unsigned core_count) { sem_init(&semaphore_, 0, core_count); }
  CpuQuota(const CpuQuota&) = delete;
  CpuQuota& operator=(const CpuQuota&) = delete;
  ~CpuQuota() { sem_destroy(&semaphore_); }

  /// Waits until the calling thread may run. It must hold no core.
  void acquire_core();
  /// Releases the calling thread's core, and returns its quota; nullptr if it holds none.
  static CpuQuota* release_core();

 private:
  sem_t semaphore_{};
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
