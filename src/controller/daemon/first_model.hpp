#pragma once

#include "admin/config/controller_config.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// The stored data refers to the first model by ID, so the data directory keeps a copy of that
/// model. Throws InputError, and changes nothing, if model, which is that of config.grid_path, has
/// other IDs than the copy. A directory without a readable copy is adopted. Returns whether this
/// or an earlier start has had a model that differs from the copy.
bool bind_data_to_first_model(const ControllerConfig& config, const GridModel& model);

}  // namespace ras
