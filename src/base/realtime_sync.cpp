#include "base/realtime_sync.hpp"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <climits>

#include "base/errors.hpp"

namespace ras {

InheritingMutex::InheritingMutex() {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, PTHREAD_PRIO_INHERIT);
  const int error = pthread_mutex_init(&mutex_, &attributes);
  pthread_mutexattr_destroy(&attributes);
  RAS_CHECK(error == 0, "pthread_mutex_init returned {}", error);
}

InheritingMutex::~InheritingMutex() {
  pthread_mutex_destroy(&mutex_);
}

void InheritingMutex::lock() {
  const int error = pthread_mutex_lock(&mutex_);
  RAS_CHECK(error == 0, "pthread_mutex_lock returned {}", error);
}

void InheritingMutex::unlock() {
  pthread_mutex_unlock(&mutex_);
}

void EventCount::notify_all() {
  ++count_;
  if (waiter_count_ > 0) {
    syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
}

void EventCount::wait_for_change(std::uint32_t count, std::optional<Duration> timeout) const {
  const Duration duration = std::max(timeout.value_or(0us), 0us);
  const timespec relative{duration / 1s, (duration % 1s).count() * 1000};
  ++waiter_count_;
  syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, count, timeout ? &relative : nullptr);
  --waiter_count_;
}

}  // namespace ras
