#include "sim/emulator/placement.hpp"

namespace ras::sim {

int get_home_core(std::uint32_t node_number) {
  static const std::vector<int> cores = list_usable_cores();
  return cores[node_number % count_field_cores(cores.size())];
}

}  // namespace ras::sim
