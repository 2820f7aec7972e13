#pragma once

#include <dlfcn.h>

#include <mutex>

#include "sim/shim/fault_state.hpp"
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

/// The definition of a libc function that the shim's own definition hides.
#define RAS_NEXT(name)                                                                      \
  ([] {                                                                                     \
    static auto* const next = reinterpret_cast<decltype(&::name)>(dlsym(RTLD_NEXT, #name)); \
    return next;                                                                            \
  }())
