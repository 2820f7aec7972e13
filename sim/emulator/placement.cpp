#include "sim/emulator/placement.hpp"

#include <future>

namespace ras::sim {

std::optional<int> find_home_core(std::uint32_t node_number) {
  static const std::vector<int> cores = list_usable_cores();
  static const bool has_realtime_priority =
      std::async(std::launch::async, request_realtime_priority, protection_ingress_priority).get();
  return has_realtime_priority ? std::optional(cores[node_number % count_field_cores(cores.size())])
                               : std::nullopt;
}

}  // namespace ras::sim
