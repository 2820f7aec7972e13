// Usage: stall-free-clock FILE
// Creates a SharedClock in FILE, prints "ready", and advances it until standard input ends.

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>

#include <cstdio>
#include <thread>
#include <vector>

#include "base/file_descriptor.hpp"
#include "base/scheduling.hpp"
#include "base/time.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/shim/stall_free_clock/shared_clock.hpp"

namespace ras::sim {
namespace {

constexpr Nanoseconds probe_period = 1ms;
/// Each wake-up of a core's probe lets the clock advance this far. Many short stalls therefore slow
/// it as one long stall does.
constexpr Nanoseconds credit_per_wake_up = 1100us;
/// The most that the processes observe of a stall. A deadline's smallest slack is 15 ms.
constexpr Nanoseconds max_credit = 4ms;

Nanoseconds read_host_time() {
  return std::chrono::steady_clock::now().time_since_epoch();
}

SharedClock& create_clock(const std::string& path) {
  const FileDescriptor file(
      check_system_call(open(path.c_str(), O_RDWR | O_CREAT | O_EXCL, 0644), "create " + path));
  check_system_call(ftruncate(file.get(), sizeof(SharedClock)), "resize " + path);
  void* const memory =
      mmap(nullptr, sizeof(SharedClock), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  check_system_call(memory == MAP_FAILED ? -1 : 0, "map " + path);
  return *new (memory) SharedClock(read_host_time());
}

/// Follows a step of the host's wall clock, and ignores the jitter of measuring it.
void update_wall_offset(SharedClock& clock) {
  const Nanoseconds before = read_host_time();
  const Nanoseconds wall_time = std::chrono::system_clock::now().time_since_epoch();
  if (read_host_time() - before < 5us &&
      std::chrono::abs(wall_time - before - clock.wall_offset.load()) > 100us) {
    clock.wall_offset = wall_time - before;
  }
}

/// Only the hypervisor, the kernel or a foreign real-time thread can delay a probe, since it
/// outranks every thread of the tests. Where that priority is refused, their own load can too.
void probe_core(const std::stop_token& stop, SharedClock& clock, int core, std::size_t index,
                std::vector<std::atomic<Nanoseconds>>& limits) {
  pin_to_core(core);
  minimize_timer_slack();
  request_realtime_priority(stall_probe_priority);
  while (!stop.stop_requested()) {
    limits[index] = std::min(limits[index].load() + credit_per_wake_up,
                             clock.read_time(read_host_time) + max_credit);
    if (index == 0) {
      Nanoseconds limit = Nanoseconds::max();
      for (const std::atomic<Nanoseconds>& core_limit : limits) {
        limit = std::min(limit, core_limit.load());
      }
      clock.set_limit(limit, read_host_time());
      update_wall_offset(clock);
    }
    std::this_thread::sleep_for(probe_period - read_host_time() % probe_period);
  }
}

void run_clock(SharedClock& clock) {
  while (clock.wall_offset.load() == 0ns) {
    update_wall_offset(clock);
  }
  const std::vector<int> cores = list_usable_cores();
  std::vector<std::atomic<Nanoseconds>> limits(cores.size());
  std::ranges::fill(limits, clock.get_limit());
  std::vector<std::jthread> probes;
  probes.reserve(cores.size());
  for (std::size_t index = 0; index < cores.size(); ++index) {
    probes.emplace_back(probe_core, std::ref(clock), cores[index], index, std::ref(limits));
  }
  fmt::print("ready\n");
  std::fflush(stdout);
  while (std::getchar() != EOF) {
  }
}

}  // namespace
}  // namespace ras::sim

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "Usage: stall-free-clock FILE\n");
    return 2;
  }
  ras::sim::SharedClock& clock = ras::sim::create_clock(arguments[1]);
  ras::sim::run_clock(clock);
  // A process that outlives this one must still reach its timeouts.
  clock.set_limit(ras::sim::Nanoseconds::max(), ras::sim::read_host_time());
  return 0;
}
