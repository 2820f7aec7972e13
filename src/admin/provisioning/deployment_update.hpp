#pragma once

#include <functional>

#include "admin/provisioning/provisioning.hpp"
#include "arming/deployed_model.hpp"

namespace ras {

/// Revision 0 of the deployment's grid model.
GridModel load_first_model(const std::filesystem::path& deployment);

/// Returns the stored revisions of the model.
using ModelFetcher = std::function<std::vector<GridModel>()>;

/// Brings the nodes' directories up to a revision of the model, durably. Existing nodes keep their
/// secrets and their own edits. Throws InputError before it writes anything. Repeating it is
/// harmless, and completes it after an interruption. Returns a note for each mapping that lacks a
/// point, and for each reinstated point.
std::vector<std::string> update_deployment(const std::filesystem::path& deployment,
                                           const DeployedModel& model, const DeploymentPlan& plan,
                                           const ModelFetcher& fetch_models);

}  // namespace ras
