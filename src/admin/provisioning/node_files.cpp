#include "admin/provisioning/node_files.hpp"

#include <thread>

#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/mapping_update.hpp"
#include "admin/provisioning/node_setup.hpp"
#include "arming/local_default/compute_default.hpp"
#include "base/files.hpp"
#include "base/scheduling.hpp"
#include "config/file_names.hpp"
#include "config/scheme_file.hpp"
#include "grid/retirement.hpp"
#include "net/goose/station_lan_file.hpp"

namespace ras {
namespace {

constexpr unsigned max_thread_count = 8;

WanConfig complete_wan_config(const GridModel& grid, const NodePlan& node) {
  WanConfig wan = node.wan;
  if (node.node.role == Role::detector && !wan.multicast) {
    for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
      // Such a feeder is no target, and its substation may have no address.
      const bool is_inoperable =
          grid.feeders[feeder].is_retired || !grid.has_node_at_feeder(feeder);
      wan.feeder_substations.push_back(is_inoperable ? 0 : grid.get_feeder_substation(feeder));
    }
  }
  return wan;
}

}  // namespace

NodeCounts count_nodes(const GridModel& grid, const DeploymentPlan& plan) {
  const NodeCounts counts{static_cast<std::uint32_t>(plan.api_endpoints.size()),
                          static_cast<std::uint32_t>(2 * grid.detector_sites.size()),
                          static_cast<std::uint32_t>(grid.substations.size())};
  std::vector<NodeId> planned_nodes;
  std::ranges::transform(plan.nodes, std::back_inserter(planned_nodes), &NodePlan::node);
  std::ranges::sort(planned_nodes);
  std::vector<NodeId> expected_nodes = counts.list_nodes();
  std::erase_if(expected_nodes, [&](NodeId node) { return is_retired(grid, node); });
  if (planned_nodes != expected_nodes) {
    throw InputError(
        "the plan must name {} controllers, {} detectors and {} substations, once each",
        counts.controllers, counts.detectors, counts.substations);
  }
  return counts;
}

std::vector<NodeFiles> list_node_files(const GridModel& grid, const DeploymentPlan& plan) {
  const auto feeders = group_feeders_by_substation(grid);
  const auto units = group_units_by_substation(grid);
  std::vector<NodeFiles> nodes;
  for (const NodePlan& node : plan.nodes) {
    NodeFiles files{{node.node, node.wan.listen, node.data_directory, 0, {}, plan.api_endpoints},
                    complete_wan_config(grid, node)};
    if (node.node.role == Role::substation) {
      files.node.zone = grid.substations[node.node.index].zone;
      files.node.feeders = feeders[node.node.index];
      files.node.units = units[node.node.index];
    }
    if (node.node.role != Role::controller) {
      files.station_lan = node.station_lan;
      add_missing_unit_commands(files.node, *files.station_lan);
    }
    nodes.push_back(std::move(files));
  }
  return nodes;
}

ComputedTable compute_provisioned_default(const GridModel& grid, const Settings& settings) {
  return compute_default_table(
      grid, settings,
      std::clamp(static_cast<unsigned>(count_usable_cores()), 1U, max_thread_count));
}

void write_node_files(std::span<const NodeFiles> nodes, const SchemeLayout& layout,
                      const ComputedTable& local_default, const OutputSwitch& output_switch,
                      const std::filesystem::path& deployment) {
  const Bytes default_table = encode_table_image(make_default_image(local_default, output_switch));
  FileWriter writer;
  SchemeLayout node_layout = layout;
  for (const auto& [file, wan, station_lan, node_timing] : nodes) {
    node_layout.timing = node_timing.value_or(layout.timing);
    const std::filesystem::path directory = get_node_directory(deployment, file.node);
    std::filesystem::create_directories(directory);
    FileWriter::write(directory / file_names::node, format_node_file(file));
    writer.write_shared(directory / file_names::scheme, format_scheme_file(node_layout, wan));
    if (file.node.role != Role::controller ||
        !std::filesystem::exists(directory / file_names::default_table)) {
      writer.write_shared(directory / file_names::default_table, as_text(default_table));
    }
    if (station_lan) {
      FileWriter::write(directory / file_names::station_lan,
                        format_station_lan_config(*station_lan), FileAccess::owner_only);
    }
  }
}

}  // namespace ras
