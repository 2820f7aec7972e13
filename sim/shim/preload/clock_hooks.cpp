// Shifts every reading of the wall clock, including the kernel's receive timestamps.

#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>

#include <chrono>
#include <cstring>

#include "sim/shim/preload/node_faults.hpp"

namespace {

using namespace std::chrono_literals;
using ras::sim::node_faults;

/// A sanitizer's allocator reads the clock under its lock, and dlsym can allocate. So this symbol
/// is resolved at initialization, and earlier calls go to the kernel.
decltype(&::clock_gettime) const next_clock_gettime = RAS_NEXT(clock_gettime);

void add_clock_offset(timespec& time) {
  if (node_faults != nullptr) {
    const auto shifted = 1s * time.tv_sec + 1ns * time.tv_nsec +
                         1us * node_faults->state.clock_offset_us.load(std::memory_order_relaxed);
    time = {shifted / 1s, (shifted % 1s).count()};
  }
}

void shift_timestamps(msghdr& message) {
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      add_clock_offset(time);
      std::memcpy(CMSG_DATA(control), &time, sizeof time);
    }
  }
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = next_clock_gettime != nullptr
                         ? next_clock_gettime(clock, time)
                         : static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (result == 0 &&
      (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE || clock == CLOCK_TAI)) {
    add_clock_offset(*time);
  }
  return result;
}

int gettimeofday(timeval* time, void* /*time_zone*/) noexcept {
  timespec now{};
  const int result = clock_gettime(CLOCK_REALTIME, &now);
  *time = {now.tv_sec, now.tv_nsec / 1000};
  return result;
}

time_t time(time_t* output) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (output != nullptr) {
    *output = now.tv_sec;
  }
  return now.tv_sec;
}

ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  const ssize_t size = RAS_NEXT(recvmsg)(descriptor, message, flags);
  if (size >= 0) {
    shift_timestamps(*message);
  }
  return size;
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count = RAS_NEXT(recvmmsg)(descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    shift_timestamps(messages[index].msg_hdr);
  }
  return count;
}

}  // extern "C"
