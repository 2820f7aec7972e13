#pragma once

#include <thread>

#include "net/transport/event_loop.hpp"

namespace ras {

/// Tells systemd that the daemon is ready. If the unit has a watchdog, returns the thread that
/// resets it for as long as the loop iterates. The notification can block, so the loop does not
/// send it. Call it before the calling thread takes a real-time priority.
[[nodiscard]] std::jthread start_service_watchdog(const EventLoop& loop);

}  // namespace ras
