#pragma once

#include "controller/components.hpp"

namespace ras {

/// Answers the request if this controller can, and otherwise forwards it to the leader.
void submit_request(ControllerComponents& components, OperatorRequest request, Duration monotonic);

}  // namespace ras
