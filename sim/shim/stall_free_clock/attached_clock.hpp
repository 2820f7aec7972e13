#pragma once

#include <ctime>

#include "sim/shim/preload/next_symbol.hpp"
#include "sim/shim/stall_free_clock/shared_clock.hpp"

namespace ras::sim {

/// Null in a process that runs on the host's clock. Every hook then only forwards its call.
extern std::atomic<const SharedClock*> attached_clock;

/// Saturates in the year 2106, so that an unlimited timeout overflows no sum.
inline Nanoseconds to_nanoseconds(const timespec& time) {
  return std::chrono::seconds(std::min<time_t>(time.tv_sec, UINT32_MAX)) +
         Nanoseconds(time.tv_nsec);
}

inline timespec to_kernel_time(Nanoseconds time) {
  return {time.count() / std::nano::den, time.count() % std::nano::den};
}

inline Nanoseconds read_host_time() {
  timespec time{};
  RAS_NEXT(clock_gettime)(CLOCK_MONOTONIC, &time);
  return to_nanoseconds(time);
}

inline Nanoseconds read_attached_time() {
  return attached_clock.load()->read_time(read_host_time);
}

}  // namespace ras::sim
