#include "field/daemon/service_watchdog.hpp"

#include <systemd/sd-daemon.h>

#include <condition_variable>
#include <utility>

namespace ras {

std::jthread start_service_watchdog(const EventLoop& loop) {
  sd_notify(0, "READY=1");
  std::uint64_t timeout_us = 0;
  if (sd_watchdog_enabled(0, &timeout_us) <= 0) {
    return {};
  }
  return std::jthread([&loop, period = Duration(timeout_us) / 4](const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any timer;
    std::uint64_t previous_count = 0;
    while (!timer.wait_for(lock, stop, period, [&] { return stop.stop_requested(); })) {
      if (const std::uint64_t count = loop.get_iteration_count();
          std::exchange(previous_count, count) != count) {
        sd_notify(0, "WATCHDOG=1");
      }
    }
  });
}

}  // namespace ras
