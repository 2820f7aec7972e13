#include "admin/provisioning/deployment_update.hpp"

#include "admin/config/file_names.hpp"
#include "admin/config/scheme_file.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/key_rotation.hpp"
#include "admin/provisioning/mapping_update.hpp"
#include "admin/provisioning/node_files.hpp"
#include "admin/provisioning/node_setup.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/change/node_equipment.hpp"
#include "grid/element_names.hpp"
#include "grid/grid_file.hpp"
#include "grid/measurement_points.hpp"
#include "grid/retirement.hpp"
#include "net/goose/relay_mapping.hpp"
#include "net/goose/standard_mapping.hpp"
#include "net/goose/station_lan_file.hpp"

namespace ras {
namespace {

namespace fs = std::filesystem;

fs::path get_first_controller_directory(const fs::path& deployment) {
  return get_node_directory(deployment, {Role::controller, 0});
}

/// Carries a site's edits over from the files for the earlier model to the standard files for the
/// new one.
class EditKeeper {
 public:
  EditKeeper(const GridModel& earlier, const GridModel& grid)
      : earlier_(earlier),
        earlier_points_(list_substation_points(earlier)),
        points_(list_substation_points(grid)),
        earlier_feeders_(group_feeders_by_substation(earlier)) {}

  void keep_edits(const fs::path& directory, NodeFiles& files) const {
    const NodeId node = files.node.node;
    const NodeFile existing = load_node_file(directory / file_names::node);
    if (existing.listen != files.node.listen && !is_retired(earlier_, node)) {
      throw InputError("the inventory has listen = {} for {}, but a node in service keeps {}",
                       format_plane_endpoints(files.node.listen), to_string(node),
                       format_plane_endpoints(existing.listen));
    }
    files.node.data_directory =
        TomlFile(directory / file_names::node).get_root().get("data_directory").as_string();
    files.node.api_endpoints = existing.api_endpoints;
    keep_feeder_settings(existing, files.node);
    if (files.station_lan) {
      const StationLanConfig mapping = load_station_lan_config(directory / file_names::station_lan);
      files.station_lan = update_mapping(node, mapping, *files.station_lan);
      if (files.station_lan == mapping) {
        files.station_lan.reset();
      }
    }
  }

 private:
  /// A feeder keeps its under-frequency settings unless the model has changed its stage.
  void keep_feeder_settings(const NodeFile& existing, NodeFile& file) const {
    const auto get_stage_hz = [](const FeederConfig& feeder) {
      return feeder.underfrequency.value_or(UnderfrequencyStage{}).frequency_hz;
    };
    for (FeederConfig& feeder : file.feeders) {
      const std::vector<FeederConfig>& standard = earlier_feeders_[file.node.index];
      const auto earlier = std::ranges::find(standard, feeder.feeder, &FeederConfig::feeder);
      const auto edited = std::ranges::find(existing.feeders, feeder.feeder, &FeederConfig::feeder);
      if (earlier != standard.end() && edited != existing.feeders.end() &&
          get_stage_hz(*earlier) == get_stage_hz(feeder)) {
        feeder = *edited;
      }
    }
  }

  StationLanConfig update_mapping(NodeId node, const StationLanConfig& mapping,
                                  const StationLanConfig& standard) const {
    if (node.role == Role::substation) {
      return update_substation_mapping(mapping, node.index, earlier_points_[node.index],
                                       points_[node.index]);
    }
    const std::vector<MonitoredElement> elements = list_monitored_elements(standard);
    const std::size_t relay_count =
        elements.empty() ? max_relay_count : elements.front().count_relays();
    return update_detector_mapping(
        mapping, make_detector_lan_config(earlier_, node.index / 2, mapping.link, relay_count),
        standard);
  }

  const GridModel& earlier_;
  // By substation.
  std::vector<std::vector<PointId>> earlier_points_;
  std::vector<std::vector<PointId>> points_;
  std::vector<std::vector<FeederConfig>> earlier_feeders_;
};

/// The layout of the grid, with what no change of the model alters taken from the deployment.
SchemeLayout make_updated_layout(const fs::path& deployment, const GridModel& grid,
                                 std::uint64_t revision, const DeploymentPlan& plan) {
  const SchemeFile existing =
      load_scheme_file(get_first_controller_directory(deployment) / file_names::scheme);
  if (plan.api_endpoints.size() != existing.layout.controller_count) {
    throw InputError("the inventory has {} controllers, but the deployment has {}",
                     plan.api_endpoints.size(), existing.layout.controller_count);
  }
  const WanConfig& wan =
      std::ranges::find(plan.nodes, NodeId{Role::controller, 0}, &NodePlan::node)->wan;
  if (wan.multicast != existing.wan.multicast ||
      std::ranges::mismatch(existing.wan.groups, wan.groups).in1 != existing.wan.groups.end()) {
    throw InputError("the inventory's multicast_groups are not those of the deployment");
  }
  SchemeLayout layout = make_scheme_layout(grid, existing.layout.controller_count);
  layout.timing = existing.layout.timing;
  layout.deployment_id = existing.layout.deployment_id;
  layout.model_revision = revision;
  return layout;
}

}  // namespace

GridModel load_first_model(const fs::path& deployment) {
  return load_grid(get_first_controller_directory(deployment) / file_names::grid);
}

void update_deployment(const fs::path& deployment, const GridModel& grid, std::uint64_t revision,
                       const Settings& settings, const DeploymentPlan& plan) {
  const NodeCounts counts = count_nodes(grid, plan);
  const SchemeLayout layout = make_updated_layout(deployment, grid, revision, plan);
  const KeyRing master_keys = load_master_keys(deployment);
  const fs::path model_path = get_authority_directory(deployment) / file_names::grid;
  const GridModel earlier =
      fs::exists(model_path) ? load_grid(model_path) : load_first_model(deployment);
  if (!keeps_ids(earlier, grid)) {
    throw InputError(
        "{} has IDs that revision {} of the controllers' model lacks or uses otherwise; after a "
        "restore from a backup, commit that file first",
        model_path.string(), revision);
  }
  const EditKeeper keeper(earlier, grid);
  auto digests = compute_equipment_digests(grid);
  std::vector<NodeFiles> nodes = list_node_files(grid, plan);
  std::vector<fs::path> replaced_mappings;
  for (NodeFiles& files : nodes) {
    const NodeId node = files.node.node;
    files.node.equipment_digest = digests[node];
    const bool is_known = node.role == Role::controller ||
                          node.index < count_elements(earlier, to_element(node).kind);
    // A node that was retired before it was first provisioned has no files.
    if (is_known && fs::exists(get_node_directory(deployment, node) / file_names::node)) {
      keeper.keep_edits(get_node_directory(deployment, node), files);
      if (files.station_lan) {
        replaced_mappings.push_back(get_node_directory(deployment, node) / file_names::station_lan);
      }
    }
  }
  timing::configure(layout.timing);
  const ComputedTable local_default = compute_provisioned_default(grid, settings);

  // A rewritten mapping loses its comments, and the points of retired equipment.
  for (const fs::path& path : replaced_mappings) {
    fs::copy_file(path, fmt::format("{}.before-{}", path.string(), revision),
                  fs::copy_options::skip_existing);
  }
  sync_file_system(deployment);
  write_node_files(nodes, layout, local_default, deployment);
  write_key_files(deployment, counts.list_nodes(), master_keys);
  sync_file_system(deployment);
  save_grid(grid, model_path);
  save_node_counts(deployment, counts);
  sync_file_system(deployment);
}

}  // namespace ras
