#include "sim/emulator/placement.hpp"

namespace ras::sim {
namespace {

/// Each step divides a thread's share of a busy core by three.
constexpr int nice_step = 5;

}  // namespace

bool request_test_bed_priority(int priority) {
  if (request_realtime_priority(priority)) {
    return true;
  }
  if (priority < report_stream_priority) {
    lower_thread_priority(nice_step * (report_stream_priority - priority));
  }
  return false;
}

int get_home_core(std::uint32_t node_number) {
  static const std::vector<int> cores = list_usable_cores();
  return cores[node_number % count_field_cores(cores.size())];
}

}  // namespace ras::sim
