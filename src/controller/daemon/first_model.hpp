#pragma once

#include "config/controller_config.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// Throws InputError if the data directory has a store but no readable copy of its first model,
/// unless the node's files are of the provisioning that the store was created under. Call it before
/// claim_data_directory.
void check_first_model_is_known(const ControllerConfig& config);

/// The stored data refers to the first model by ID, so the data directory keeps a copy of that
/// model. Throws InputError, and changes nothing, if model, which is that of config.grid_path, has
/// other IDs than the copy. A directory without a readable copy is adopted. Returns whether this
/// or an earlier start has had a model that differs from the copy.
bool bind_data_to_first_model(const ControllerConfig& config, const GridModel& model);

}  // namespace ras
