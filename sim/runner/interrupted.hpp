#pragma once

namespace ras::sim {

/// Thrown from a cluster's event loop when the runner receives SIGINT, SIGTERM or SIGHUP.
struct Interrupted {
  int signal = 0;
};

}  // namespace ras::sim
