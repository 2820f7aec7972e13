#include "base/scheduling.hpp"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cstdint>

#include "base/file_descriptor.hpp"

namespace ras {
namespace {

/// The kernel's struct sched_attr, which glibc 2.36 does not declare.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  /// SCHED_FLAG_RESET_ON_FORK.
  std::uint64_t flags = 1;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t runtime_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

bool set_scheduling(const SchedulingAttributes& attributes) {
  return syscall(SYS_sched_setattr, 0, &attributes, 0) == 0;
}

}  // namespace

bool request_realtime_priority(int priority) {
  if (set_scheduling({.policy = SCHED_FIFO, .priority = static_cast<std::uint32_t>(priority)})) {
    return true;
  }
  // Below the default of 3 ms, and long enough to handle several events without being preempted.
  constexpr std::uint64_t slice_ns = 1'000'000;
  set_scheduling({.nice = getpriority(PRIO_PROCESS, 0), .runtime_ns = slice_ns});
  return false;
}

void release_realtime_priority() {
  set_scheduling({.nice = getpriority(PRIO_PROCESS, 0)});
}

void lower_thread_priority(int nice_increment) {
  constexpr int max_nice = 19;
  set_scheduling({.policy = SCHED_BATCH,
                  .nice = std::min(getpriority(PRIO_PROCESS, 0) + nice_increment, max_nice)});
}

void minimize_timer_slack() {
  prctl(PR_SET_TIMERSLACK, 1);
}

std::vector<int> list_usable_cores() {
  cpu_set_t mask;
  check_system_call(sched_getaffinity(0, sizeof mask, &mask), "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &mask)) {
      cores.push_back(core);
    }
  }
  return cores;
}

void pin_to_core(int core) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  CPU_SET(core, &mask);
  sched_setaffinity(0, sizeof mask, &mask);
}

}  // namespace ras
