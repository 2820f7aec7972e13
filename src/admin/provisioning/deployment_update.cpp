#include "admin/provisioning/deployment_update.hpp"

#include <fmt/format.h>

#include <set>

#include "admin/provisioning/file_writer.hpp"
#include "admin/provisioning/key_rotation.hpp"
#include "admin/provisioning/mapping_update.hpp"
#include "admin/provisioning/node_files.hpp"
#include "admin/provisioning/node_setup.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "config/scheme_file.hpp"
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

/// A model, with what it puts in each node's files.
struct ModelEquipment {
  GridModel grid;
  std::map<NodeId, std::uint32_t> digests = compute_equipment_digests(grid);
  // By substation.
  std::vector<std::vector<PointId>> points = list_substation_points(grid);
  std::vector<std::vector<FeederConfig>> feeders = group_feeders_by_substation(grid);

  /// 0 if the node is not in service.
  std::uint32_t get_digest(NodeId node) const {
    return digests.contains(node) ? digests.at(node) : 0;
  }
};

/// Followed by the revision of the model for which the mapping was rewritten.
std::string get_copy_prefix(const fs::path& mapping_path) {
  return mapping_path.filename().string() + ".before-";
}

/// The earlier forms of a mapping file, newest first. A copy that cannot be read is skipped.
std::vector<StationLanConfig> load_mapping_copies(const fs::path& path,
                                                  std::vector<std::string>& notes) {
  const std::string prefix = get_copy_prefix(path);
  std::map<std::uint64_t, fs::path, std::greater<>> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(path.parent_path())) {
    const std::string name = entry.path().filename().string();
    if (name.starts_with(prefix)) {
      const std::uint64_t revision = std::strtoull(&name[prefix.size()], nullptr, 10);
      if (name == prefix + std::to_string(revision)) {
        paths.emplace(revision, entry.path());
      }
    }
  }
  std::vector<StationLanConfig> copies;
  for (const auto& [revision, copy_path] : paths) {
    try {
      copies.push_back(load_station_lan_config(copy_path));
    } catch (const InputError& error) {
      notes.push_back(fmt::format("{}; the copy is not used", error.what()));
    }
  }
  return copies;
}

/// Carries a site's edits over from the files for the earlier model to the standard files for the
/// new one.
class EditKeeper {
 public:
  EditKeeper(const GridModel& first, const GridModel& earlier, const GridModel& grid,
             const ModelFetcher& fetch_models)
      : first_{first}, earlier_{earlier}, current_{grid}, fetch_models_(fetch_models) {}

  void keep_timing(const fs::path& directory, const timing::Settings& expected, NodeFiles& files) {
    const fs::path path = directory / file_names::scheme;
    files.timing = fs::exists(path) ? load_scheme_file(path).layout.timing : expected;
    if (files.timing != expected) {
      notes_.push_back(fmt::format(
          "{}: [timing] differs from that of controller 0, which new nodes get", path.string()));
    }
  }

  const std::vector<std::string>& get_notes() const { return notes_; }

  void keep_edits(const fs::path& directory, NodeFiles& files) {
    const NodeId node = files.node.node;
    const NodeFile existing = load_node_file(directory / file_names::node);
    if (existing.listen != files.node.listen && !is_retired(earlier_.grid, node)) {
      throw InputError("the inventory has listen = {} for {}, but a node in service keeps {}",
                       format_plane_endpoints(files.node.listen), to_string(node),
                       format_plane_endpoints(existing.listen));
    }
    files.node.data_directory =
        TomlFile(directory / file_names::node).get_root().get("data_directory").as_string();
    files.node.api_endpoints = existing.api_endpoints;
    const ModelEquipment& base = find_base_model(node, existing.equipment_digest);
    keep_feeder_settings(base, existing, files.node);
    if (files.station_lan) {
      const fs::path path = directory / file_names::station_lan;
      const StationLanConfig mapping = load_station_lan_config(path);
      files.station_lan = update_mapping(base, files.node, mapping, *files.station_lan);
      const auto load_copies = [&] { return load_mapping_copies(path, notes_); };
      for (const std::string& note :
           restore_commissioned_mappings(mapping, load_copies, *files.station_lan)) {
        notes_.push_back(fmt::format("{}: {}", path.string(), note));
      }
      if (node.role == Role::substation) {
        add_missing_unit_commands(files.node, *files.station_lan);
        note_unmapped_points(path, node.index, *files.station_lan);
      }
      if (files.station_lan == mapping) {
        files.station_lan.reset();
      }
    }
  }

 private:
  /// The model that a node.toml with the digest was written for. One that was copied back from
  /// its node can be older than the last update.
  const ModelEquipment& find_base_model(NodeId node, std::uint32_t digest) {
    digest = digest == 0 ? first_.get_digest(node) : digest;
    if (digest == 0 || digest == earlier_.get_digest(node) || digest == current_.get_digest(node)) {
      return earlier_;
    }
    if (stored_.empty()) {
      for (GridModel& grid : fetch_models_()) {
        stored_.push_back({std::move(grid)});
      }
    }
    const auto match = std::ranges::find(
        stored_, digest, [&](const ModelEquipment& model) { return model.get_digest(node); });
    return match == stored_.end() ? earlier_ : *match;
  }

  /// A feeder keeps its under-frequency settings unless the model has changed its stage.
  static void keep_feeder_settings(const ModelEquipment& base, const NodeFile& existing,
                                   NodeFile& file) {
    const auto get_stage_hz = [](const FeederConfig& feeder) {
      return feeder.underfrequency.value_or(UnderfrequencyStage{}).frequency_hz;
    };
    for (FeederConfig& feeder : file.feeders) {
      const std::vector<FeederConfig>& standard = base.feeders[file.node.index];
      const auto earlier = std::ranges::find(standard, feeder.feeder, &FeederConfig::feeder);
      const auto edited = std::ranges::find(existing.feeders, feeder.feeder, &FeederConfig::feeder);
      if (earlier != standard.end() && edited != existing.feeders.end() &&
          get_stage_hz(*earlier) == get_stage_hz(feeder)) {
        feeder = *edited;
      }
      feeder.allows_slow_frequency_scan =
          edited != existing.feeders.end() && edited->allows_slow_frequency_scan;
    }
  }

  /// A mapping that was copied back alone can be older than base. So the points without which the
  /// node does not start count as added, and every retired point as removed.
  std::vector<PointId> list_base_points(const ModelEquipment& base, const NodeFile& file,
                                        const StationLanConfig& mapping) const {
    const std::vector<PointId>& standard = base.points[file.node.index];
    std::set<PointId> points(standard.begin(), standard.end());
    const bool has_stage = std::ranges::any_of(
        file.feeders, [](const FeederConfig& feeder) { return feeder.underfrequency.has_value(); });
    std::erase_if(points, [&](PointId point) {
      return point.kind == PointKind::feeder || (point.kind == PointKind::frequency && has_stage) ||
             (point.kind == PointKind::generator &&
              std::ranges::count(file.units, UnitId{point.index}, &UnitConfig::unit) > 0);
    });
    for (const PointId point : list_mapped_points(mapping)) {
      if (point.kind != PointKind::contingency &&
          find_point_substation(current_.grid, point) == file.node.index &&
          is_retired(current_.grid, point)) {
        points.insert(point);
      }
    }
    return {points.begin(), points.end()};
  }

  StationLanConfig update_mapping(const ModelEquipment& base, const NodeFile& file,
                                  const StationLanConfig& mapping,
                                  const StationLanConfig& standard) const {
    const NodeId node = file.node;
    if (node.role == Role::substation) {
      return update_substation_mapping(mapping, node.index, list_base_points(base, file, mapping),
                                       current_.points[node.index]);
    }
    const std::vector<MonitoredElement> elements = list_monitored_elements(standard);
    const std::size_t relay_count =
        elements.empty() ? max_relay_count : elements.front().count_relays();
    StationLanConfig base_standard =
        make_detector_lan_config(base.grid, node.index / 2, mapping.link, relay_count);
    for (ContingencyId id = 0; id < current_.grid.contingencies.size(); ++id) {
      if (current_.grid.contingencies[id].is_retired) {
        base_standard.elements.push_back({id});
      }
    }
    return update_detector_mapping(mapping, base_standard, standard);
  }

  /// The site may have removed such a point, or have replaced the file with an older one.
  void note_unmapped_points(const fs::path& path, SubstationId substation,
                            const StationLanConfig& mapping) {
    const std::set<PointId> mapped = list_mapped_points(mapping);
    std::vector<std::string> names;
    for (const PointId point : current_.points[substation]) {
      if (!mapped.contains(point)) {
        names.push_back(fmt::format(
            "{} {}", point_kind_names.at(static_cast<std::size_t>(point.kind)), point.index));
      }
    }
    if (!names.empty()) {
      notes_.push_back(fmt::format("{}: no subscription has the point of {}", path.string(),
                                   fmt::join(names, ", ")));
    }
  }

  const ModelEquipment first_;
  const ModelEquipment earlier_;
  const ModelEquipment current_;
  const ModelFetcher& fetch_models_;
  /// Empty until a node needs them.
  std::vector<ModelEquipment> stored_;
  std::vector<std::string> notes_;
};

/// The layout of the grid, with what no change of the model alters taken from the deployment.
SchemeLayout make_updated_layout(const fs::path& deployment, const GridModel& grid,
                                 std::uint64_t revision, const DeploymentPlan& plan) {
  const SchemeFile existing =
      load_scheme_file(get_first_controller_directory(deployment) / file_names::scheme);
  check_controller_count(plan, existing.layout.controller_count);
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

fs::path get_model_path(const fs::path& deployment) {
  return get_authority_directory(deployment) / file_names::grid;
}

struct PreparedUpdate {
  NodeCounts counts;
  SchemeLayout layout;
  KeyRing master_keys;
  std::vector<NodeFiles> nodes;
  std::vector<fs::path> replaced_mappings;
  std::vector<std::string> notes;
};

/// Writes nothing.
PreparedUpdate prepare_update(const fs::path& deployment, const GridModel& grid,
                              std::uint64_t revision, const DeploymentPlan& plan,
                              const ModelFetcher& fetch_models) {
  const NodeCounts counts = count_nodes(grid, plan);
  const SchemeLayout layout = make_updated_layout(deployment, grid, revision, plan);
  const KeyRing master_keys = load_master_keys(deployment);
  const fs::path model_path = get_model_path(deployment);
  const GridModel first = load_first_model(deployment);
  const GridModel earlier = fs::exists(model_path) ? load_grid(model_path) : first;
  if (!keeps_ids(earlier, grid)) {
    throw InputError(
        "{} has IDs that revision {} of the controllers' model lacks or uses otherwise; after a "
        "restore from a backup, commit that file first",
        model_path.string(), revision);
  }
  EditKeeper keeper(first, earlier, grid, fetch_models);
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
      keeper.keep_timing(get_node_directory(deployment, node), layout.timing, files);
      if (files.station_lan) {
        replaced_mappings.push_back(get_node_directory(deployment, node) / file_names::station_lan);
      }
    }
  }
  return {counts,
          layout,
          master_keys,
          std::move(nodes),
          std::move(replaced_mappings),
          keeper.get_notes()};
}

}  // namespace

void check_controller_count(const DeploymentPlan& plan, std::size_t controller_count) {
  if (plan.api_endpoints.size() != controller_count) {
    throw InputError("the inventory has {} controllers, but the deployment has {}",
                     plan.api_endpoints.size(), controller_count);
  }
}

void check_deployment_update(const fs::path& deployment, const GridModel& grid,
                             std::uint64_t revision, const DeploymentPlan& plan,
                             const ModelFetcher& fetch_models) {
  prepare_update(deployment, grid, revision, plan, fetch_models);
}

GridModel load_first_model(const fs::path& deployment) {
  return load_grid(get_first_controller_directory(deployment) / file_names::grid);
}

std::vector<std::string> update_deployment(const fs::path& deployment, const DeployedModel& model,
                                           const DeploymentPlan& plan,
                                           const ModelFetcher& fetch_models) {
  const GridModel& grid = model.grid;
  const std::uint64_t revision = model.revision;
  const auto [counts, layout, master_keys, nodes, replaced_mappings, notes] =
      prepare_update(deployment, grid, revision, plan, fetch_models);
  timing::configure(layout.timing);
  const ComputedTable local_default = compute_provisioned_default(grid, model.settings);

  // A rewritten mapping loses its comments, and the points of retired equipment.
  for (const fs::path& path : replaced_mappings) {
    if (const fs::path copy =
            path.parent_path() / (get_copy_prefix(path) + std::to_string(revision));
        !fs::exists(copy)) {
      FileWriter::write(copy, read_file(path), FileAccess::owner_only);
    }
  }
  sync_file_system(deployment);
  write_node_files(nodes, layout, local_default, plan.output_switch, deployment);
  const std::string model_text = format_deployed_model(model);
  for (NodeId node{Role::controller, 0}; node.index < counts.controllers; ++node.index) {
    FileWriter::write(get_node_directory(deployment, node) / file_names::deployed_model,
                      model_text);
  }
  write_key_files(deployment, counts.list_nodes(), master_keys);
  sync_file_system(deployment);
  save_grid(grid, get_model_path(deployment));
  save_node_counts(deployment, counts);
  sync_file_system(deployment);
  return notes;
}

}  // namespace ras
