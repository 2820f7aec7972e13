#pragma once

// The inventory file: each node's addresses. docs/reference/configuration.md describes it.

#include "admin/provisioning/provisioning.hpp"

namespace ras {

/// Requires exactly one entry for each substation and detector of the grid, and ignores those of
/// retired ones. A site with no entry is removed from the grid if its elements are lines that
/// another site watches. Throws InputError.
DeploymentPlan load_inventory(const std::filesystem::path& path, GridModel& grid);

/// An inventory with every node of the grid, at example addresses.
std::string format_inventory_template(const GridModel& grid);

}  // namespace ras
