#pragma once

// The inventory file: each node's addresses. docs/configuration.md describes it.

#include "provisioning/provisioning.hpp"

namespace ras {

/// Requires exactly one entry for each substation and detector of the grid. Throws InputError.
DeploymentPlan load_inventory(const std::filesystem::path& path, const GridModel& grid);

/// An inventory with every node of the grid, at example addresses.
std::string format_inventory_template(const GridModel& grid);

}  // namespace ras
