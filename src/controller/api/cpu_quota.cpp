#include "controller/api/cpu_quota.hpp"

#include <utility>

namespace ras::api {
namespace {

thread_local CpuQuota* held_quota = nullptr;

}  // namespace

void CpuQuota::acquire_core() {
  release_core();
  while (sem_wait(&semaphore_) != 0) {
  }
  held_quota = this;
}

bool CpuQuota::try_acquire_core(Duration timeout, int max_waiter_count) {
  CpuQuota* const earlier_quota = release_core();
  ++waiter_count_;
  bool is_acquired = false;
  do {
    const Duration end = read_monotonic_clock() + timeout;
    const timespec deadline{end / 1s, (end % 1s) / 1ns};
    is_acquired = sem_clockwait(&semaphore_, CLOCK_MONOTONIC, &deadline) == 0;
  } while (!is_acquired && waiter_count_ <= max_waiter_count);
  --waiter_count_;
  if (is_acquired) {
    held_quota = this;
  } else if (earlier_quota != nullptr) {
    earlier_quota->acquire_core();
  }
  return is_acquired;
}

CpuQuota* CpuQuota::release_core() {
  if (held_quota != nullptr) {
    sem_post(&held_quota->semaphore_);
  }
  return std::exchange(held_quota, nullptr);
}

BlockingSection::~BlockingSection() {
  if (quota_ != nullptr) {
    quota_->acquire_core();
  }
}

}  // namespace ras::api
