#pragma once

// Stopping and waiting, for the equipment processes. They wait in ppoll or on a futex rather than
// in an EventLoop, which would cost 1,500 processes two more system calls on every tick.

#include <ctime>

#include "sim/equipment/shared_grid.hpp"

namespace ras::sim {

/// Makes SIGTERM and SIGINT interrupt any wait and set is_stop_requested.
void install_stop_handler();
bool is_stop_requested();

/// Returns once the grid process has published its first state, or a stop is requested.
void wait_for_first_step(const SharedGrid& shared);

timespec to_timespec(Duration duration);

}  // namespace ras::sim
