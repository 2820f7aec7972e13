#include "sim/emulator/placement.hpp"

#include <thread>

namespace ras::sim {

ThreadClass request_test_bed_priority(int priority, std::size_t substation_count) {
  constexpr std::size_t min_large_substation_count = 500;
  if (request_realtime_priority(priority)) {
    return ThreadClass::realtime;
  }
  if (priority < report_stream_priority && substation_count >= min_large_substation_count) {
    lower_thread_priority(priority == protection_repeat_priority ? 19 : 10);
    return ThreadClass::background;
  }
  return ThreadClass::ordinary;
}

void yield_if_background(ThreadClass thread_class) {
  if (thread_class == ThreadClass::background) {
    std::this_thread::yield();
  }
}

void pin_to_spare_core() {
  const std::vector<int> cores = list_usable_cores();
  if (count_field_cores(cores.size()) < cores.size()) {
    pin_to_core(cores.back());
  }
}

int get_home_core(std::uint32_t node_number) {
  static const std::vector<int> cores = list_usable_cores();
  return cores[node_number % count_field_cores(cores.size())];
}

}  // namespace ras::sim
