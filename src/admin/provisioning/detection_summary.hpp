#pragma once

#include "admin/provisioning/provisioning.hpp"

namespace ras {

/// Sentences on what the relays of each detector site tolerate, and on the lines that are watched
/// at one end only.
std::vector<std::string> summarize_detection(const GridModel& grid, const DeploymentPlan& plan);

}  // namespace ras
