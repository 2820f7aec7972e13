#include "sim/runner/stall_meter.hpp"

#include <functional>
#include <nlohmann/json.hpp>

#include "common/time_units.hpp"
#include "sim/equipment/record_file.hpp"
#include "transport/scheduling.hpp"

namespace ras::sim {
namespace {

/// A stall is measured short by up to one period. The two add up to less than the smallest slack
/// of a deadline, the 15 ms of a report or a held event.
constexpr Duration probe_period = 4ms;
constexpr Duration min_stall = 3ms;
/// Later stalls are not recorded, so they explain nothing.
constexpr std::size_t max_stall_count = 1'000'000;

}  // namespace

StallMeter::StallMeter() {
  for (const int core : list_usable_cores()) {
    threads_.emplace_back(std::bind_front(&StallMeter::probe_core, this), core);
  }
}

void StallMeter::probe_core(const std::stop_token& stop, int core) {
  pin_to_core(core);
  TimePoint due_at = read_wall_clock();
  while (!stop.stop_requested()) {
    const TimePoint now = read_wall_clock();
    if (now - due_at >= min_stall) {
      const std::lock_guard lock(mutex_);
      if (stalls_.size() < max_stall_count) {
        stalls_.push_back({due_at, now - due_at, core});
      }
    }
    due_at = now + probe_period;
    std::this_thread::sleep_for(probe_period);
  }
}

void StallMeter::write_records(const std::filesystem::path& directory) {
  threads_.clear();
  RecordFile file(directory, "stalls.jsonl");
  for (const Stall& stall : stalls_) {
    file.add_record({{"time_us", to_microseconds(stall.start_time)},
                     {"duration_us", stall.duration.count()},
                     {"core", stall.core}});
  }
  file.flush_records();
}

}  // namespace ras::sim
