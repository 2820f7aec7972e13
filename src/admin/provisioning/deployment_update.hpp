#pragma once

#include "admin/provisioning/provisioning.hpp"

namespace ras {

/// Revision 0 of the deployment's grid model.
GridModel load_first_model(const std::filesystem::path& deployment);

/// Brings the nodes' directories up to a revision of the model, durably. Existing nodes keep their
/// secrets and their own edits. Throws InputError before it writes anything. Repeating it is
/// harmless, and completes it after an interruption.
void update_deployment(const std::filesystem::path& deployment, const GridModel& grid,
                       std::uint64_t revision, const Settings& settings,
                       const DeploymentPlan& plan);

}  // namespace ras
