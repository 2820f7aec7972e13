#pragma once

#include <functional>

#include "admin/provisioning/provisioning.hpp"
#include "arming/types/deployed_model.hpp"

namespace ras {

/// Revision 0 of the deployment's grid model.
GridModel load_first_model(const std::filesystem::path& deployment);

/// Returns the stored revisions of the model.
using ModelFetcher = std::function<std::vector<GridModel>()>;

/// Throws InputError unless the plan has that many controllers.
void check_controller_count(const DeploymentPlan& plan, std::size_t controller_count);

/// Throws the InputError that update_deployment would throw for the files and the plan.
void check_deployment_update(const std::filesystem::path& deployment, const GridModel& grid,
                             std::uint64_t revision, const DeploymentPlan& plan,
                             const ModelFetcher& fetch_models);

/// Brings the nodes' directories up to a revision of the model, durably. Existing nodes keep their
/// secrets and their own edits. Throws InputError before it writes anything. Repeating it is
/// harmless, and completes it after an interruption. Returns a note for each mapping that lacks a
/// point, and for each reinstated point.
std::vector<std::string> update_deployment(const std::filesystem::path& deployment,
                                           const DeployedModel& model, const DeploymentPlan& plan,
                                           const ModelFetcher& fetch_models);

}  // namespace ras
