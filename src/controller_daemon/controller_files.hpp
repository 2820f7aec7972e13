#pragma once

#include "config/controller_config.hpp"
#include "controller/controller.hpp"

namespace ras {

/// Reads the grid, the initial settings and the local default, and checks that they belong
/// together. Leaves sign_fragments empty. Throws InputError, naming the file.
ControllerSetup load_controller_setup(const ControllerConfig& config);

}  // namespace ras
