#pragma once

// The files of a node that follow from the grid model and the inventory.

#include "admin/provisioning/provisioning.hpp"
#include "arming/types/table_details.hpp"
#include "config/node_file.hpp"

namespace ras {

struct NodeFiles {
  NodeFile node;
  WanConfig wan;
  /// Absent on a controller, and if the existing file is to stay.
  std::optional<StationLanConfig> station_lan;
  /// Replaces the layout's timing.
  std::optional<timing::Settings> timing;
};

/// Retired nodes included. Throws InputError unless the plan has every other node once.
NodeCounts count_nodes(const GridModel& grid, const DeploymentPlan& plan);

std::vector<NodeFiles> list_node_files(const GridModel& grid, const DeploymentPlan& plan);
ComputedTable compute_provisioned_default(const GridModel& grid, const Settings& settings);

/// A controller's log starts from its first local default, so that one is never replaced.
void write_node_files(std::span<const NodeFiles> nodes, const SchemeLayout& layout,
                      const ComputedTable& local_default, const OutputSwitch& output_switch,
                      const std::filesystem::path& deployment);

}  // namespace ras
