#pragma once

#include "config/controller_config.hpp"
#include "controller/controller.hpp"

namespace ras {

/// About seven minutes of rated tables. It bounds the replay at a restart.
inline constexpr std::size_t snapshot_threshold_bytes = std::size_t{8} << 20;

/// Reads the grid, the initial settings and the local default, and checks that they belong
/// together, and to the data directory (see bind_data_to_first_model). Leaves the signers empty.
/// Throws InputError, naming the file.
ControllerSetup load_controller_setup(const ControllerConfig& config);

}  // namespace ras
