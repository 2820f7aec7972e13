#pragma once

#include <mutex>

#include "sim/shim/fault_state.hpp"
#include "sim/shim/preload/next_symbol.hpp"
#include "sim/shim/undo_log.hpp"

namespace ras::sim {

struct NodeFaults {
  FaultState& state;
  UndoLog undo_log;
  /// Makes each change to the data directory atomic with its undo record.
  std::mutex disk_mutex;
};

/// Null until the library has been initialized, and in a process that no FaultControl started.
extern NodeFaults* node_faults;

}  // namespace ras::sim
