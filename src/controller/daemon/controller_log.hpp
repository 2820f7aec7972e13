#pragma once

#include "base/log.hpp"
#include "controller/controller.hpp"

namespace ras {

/// Writes a line for each milestone, and for each alarm that is raised or cleared.
void log_controller_output(Log& log, const ControllerOutput& output);

}  // namespace ras
