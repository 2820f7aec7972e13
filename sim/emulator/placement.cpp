#include "sim/emulator/placement.hpp"

namespace ras::sim {

bool request_test_bed_priority(int priority, std::size_t substation_count) {
  constexpr std::size_t min_large_substation_count = 500;
  if (request_realtime_priority(priority)) {
    return true;
  }
  if (priority < report_stream_priority && substation_count >= min_large_substation_count) {
    lower_thread_priority(priority == protection_repeat_priority ? 19 : 10);
  }
  return false;
}

int get_home_core(std::uint32_t node_number) {
  static const std::vector<int> cores = list_usable_cores();
  return cores[node_number % count_field_cores(cores.size())];
}

}  // namespace ras::sim
