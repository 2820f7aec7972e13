#include "sim/shim/preload/node_faults.hpp"

#include <cstdlib>

namespace ras::sim {

NodeFaults* node_faults = nullptr;

namespace {

/// The object is never destroyed, because the hooks can run during exit.
[[gnu::constructor]] void load_node_faults() {
  const char* const fault_directory = std::getenv(fault_directory_variable);
  const char* const data_directory = std::getenv(data_directory_variable);
  if (fault_directory != nullptr && data_directory != nullptr) {
    node_faults =
        new NodeFaults{*map_fault_state(fault_directory), UndoLog(fault_directory, data_directory)};
    // A sanitizer's symbolizer, the only child that a node can have, cannot load this library.
    unsetenv("LD_PRELOAD");
  }
}

}  // namespace
}  // namespace ras::sim
