#include "sim/runner/stall_meter.hpp"

#include <sys/times.h>
#include <unistd.h>

#include <fstream>
#include <functional>
#include <nlohmann/json.hpp>

#include "base/scheduling.hpp"
#include "base/time_units.hpp"
#include "sim/emulator/placement.hpp"
#include "sim/equipment/record_file.hpp"

namespace ras::sim {
namespace {

/// A stall is measured short by up to one period. The two add up to less than the smallest slack
/// of a deadline, the 15 ms of a report or a held event.
constexpr Duration probe_period = 4ms;
constexpr Duration min_stall = 3ms;
/// Later stalls are not recorded, so they explain nothing.
constexpr std::size_t max_stall_count = 1'000'000;

Duration convert_ticks(std::int64_t tick_count) {
  return Duration(1s) * tick_count / sysconf(_SC_CLK_TCK);
}

/// The processor time of every process of the host, since it started.
Duration read_host_processor_time() {
  std::ifstream file("/proc/stat");
  std::string label;
  std::int64_t user = 0;
  std::int64_t nice = 0;
  std::int64_t system = 0;
  file >> label >> user >> nice >> system;
  return convert_ticks(user + nice + system);
}

/// That of this process and of its children that have exited.
Duration read_own_processor_time() {
  tms usage{};
  times(&usage);
  return convert_ticks(usage.tms_utime + usage.tms_stime + usage.tms_cutime + usage.tms_cstime);
}

}  // namespace

StallMeter::StallMeter() : initial_host_time_(read_host_processor_time()) {
  for (const int core : list_usable_cores()) {
    threads_.emplace_back(std::bind_front(&StallMeter::probe_core, this), core);
  }
}

void StallMeter::probe_core(const std::stop_token& stop, int core) {
  pin_to_core(core);
  const bool has_top_priority = request_realtime_priority(stall_probe_priority);
  TimePoint due_at = read_wall_clock();
  while (!stop.stop_requested()) {
    const TimePoint now = read_wall_clock();
    if (now - due_at >= min_stall) {
      const std::lock_guard lock(mutex_);
      if (stalls_.size() < max_stall_count) {
        stalls_.push_back({due_at, now - due_at, core, has_top_priority});
      }
    }
    due_at = now + probe_period;
    std::this_thread::sleep_for(probe_period);
  }
}

void StallMeter::write_records(const std::filesystem::path& directory) {
  const bool is_host_shared =
      read_host_processor_time() - initial_host_time_ > 2 * read_own_processor_time();
  RecordFile file(directory, "stalls.jsonl");
  for (const Stall& stall : stalls_) {
    file.add_record({{"time_us", to_microseconds(stall.start_time)},
                     {"duration_us", stall.duration.count()},
                     {"core", stall.core},
                     {"external", stall.has_top_priority || is_host_shared}});
  }
  file.flush_records();
}

}  // namespace ras::sim
