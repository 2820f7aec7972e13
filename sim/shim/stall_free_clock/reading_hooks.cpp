// Reads wall time, monotonic time and the kernel's receive timestamps from the attached clock.
// CLOCK_BOOTTIME remains the host's.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

#include "sim/shim/stall_free_clock/attached_clock.hpp"

/// Moves this process to the clock in the file at path. Returns whether it could be mapped.
extern "C" bool ras_attach_clock(const char* path) {
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) {
    return false;
  }
  void* const memory =
      mmap(nullptr, sizeof(ras::sim::SharedClock), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
  if (memory != MAP_FAILED) {
    ras::sim::attached_clock = static_cast<const ras::sim::SharedClock*>(memory);
  }
  return memory != MAP_FAILED;
}

namespace ras::sim {

constinit std::atomic<const SharedClock*> attached_clock;

namespace {

[[gnu::constructor]] void attach_inherited_clock() {
  if (const char* const path = std::getenv("RAS_STALL_FREE_CLOCK")) {
    ras_attach_clock(path);
  }
}

void convert_timestamps(msghdr& message) {
  const SharedClock* const clock = attached_clock;
  for (cmsghdr* control = CMSG_FIRSTHDR(&message); clock != nullptr && control != nullptr;
       control = CMSG_NXTHDR(&message, control)) {
    if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS) {
      timespec time{};
      std::memcpy(&time, CMSG_DATA(control), sizeof time);
      const Nanoseconds offset = clock->wall_offset;
      time = to_kernel_time(clock->convert_host_time(to_nanoseconds(time) - offset) + offset);
      std::memcpy(CMSG_DATA(control), &time, sizeof time);
    }
  }
}

}  // namespace
}  // namespace ras::sim

extern "C" {

int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const ras::sim::SharedClock* const clock = ras::sim::attached_clock;
  const bool is_wall = clock_id == CLOCK_REALTIME || clock_id == CLOCK_REALTIME_COARSE;
  const bool is_monotonic = clock_id == CLOCK_MONOTONIC || clock_id == CLOCK_MONOTONIC_COARSE;
  if (clock == nullptr || !(is_wall || is_monotonic)) {
    return RAS_NEXT(clock_gettime)(clock_id, time);
  }
  const ras::sim::Nanoseconds now = ras::sim::read_attached_time();
  *time = ras::sim::to_kernel_time(is_wall ? now + clock->wall_offset.load() : now);
  return 0;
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
    ras::sim::convert_timestamps(*message);
  }
  return size;
}

int recvmmsg(int descriptor, mmsghdr* messages, unsigned capacity, int flags, timespec* timeout) {
  const int count = RAS_NEXT(recvmmsg)(descriptor, messages, capacity, flags, timeout);
  for (int index = 0; index < count; ++index) {
    ras::sim::convert_timestamps(messages[index].msg_hdr);
  }
  return count;
}

}  // extern "C"
