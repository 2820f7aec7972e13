#include "sim/scenario/commissioned_scheme.hpp"

#include <algorithm>
#include <utility>

#include "admin/provisioning/deployment_directory.hpp"
#include "arming/estimation/model_conversion.hpp"
#include "arming/types/deployed_model.hpp"
#include "arming/types/exemptions.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "config/scheme_file.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"
#include "scheme/protocol/table_fragments.hpp"
#include "sim/scenario/scenario.hpp"

namespace ras::sim {
namespace {

void read_deployment(const std::filesystem::path& deployment, CommissionedScheme& scheme) {
  const std::filesystem::path directory = get_node_directory(deployment, {Role::controller, 0});
  if (!std::filesystem::exists(directory / file_names::scheme)) {
    throw InputError("{}: not a directory that `rasctl init` has written, since {} is missing",
                     deployment.string(), (directory / file_names::scheme).string());
  }
  const SchemeLayout layout = load_scheme_file(directory / file_names::scheme).layout;
  scheme.controller_count = layout.controller_count;
  scheme.timing = layout.timing;
  const auto local_default =
      decode_table_image(as_byte_view(read_file(directory / file_names::default_table)));
  scheme.is_monitor_only = local_default && local_default->header.output_switch.is_monitor_only;
  if (std::filesystem::exists(directory / file_names::deployed_model)) {
    DeployedModel model = load_deployed_model(directory / file_names::deployed_model);
    scheme.grid = std::move(model.grid);
    scheme.settings = std::move(model.settings);
  } else {
    scheme.grid = load_grid(directory / file_names::grid);
    scheme.settings = load_settings_file(scheme.grid, make_default_settings(scheme.grid),
                                         directory / file_names::initial_settings);
  }
  scheme.notes.push_back(fmt::format(
      "Rehearsing {}, provisioned for model revision {}, with new keys and loopback addresses",
      deployment.string(), layout.model_revision));
}

/// The test bed has no EMS.
void replace_ems_with_nodes(CommissionedScheme& scheme) {
  GridModel& grid = scheme.grid;
  for (FeederId feeder = 0; feeder < grid.feeders.size(); ++feeder) {
    if (!grid.has_node_at_feeder(feeder)) {
      grid.feeders[feeder].underfrequency_stage.reset();
      set_membership(scheme.settings.protected_feeders, feeder, true);
    }
  }
  std::set<UnitId> inhibited(scheme.settings.inhibited_units.begin(),
                             scheme.settings.inhibited_units.end());
  for (const TrippableUnit& unit : grid.trippable_units) {
    const Generator& generator = grid.generators[get_generator_index(unit.generator)];
    if (grid.substations[grid.buses[generator.bus].substation].is_ems_only) {
      inhibited.insert(unit.generator);
    }
  }
  scheme.settings.inhibited_units.assign(inhibited.begin(), inhibited.end());
  spread_exemptions(grid, AssetIndex(grid), scheme.settings);
  std::size_t count = 0;
  for (Substation& substation : grid.substations) {
    count += std::exchange(substation.is_ems_only, false) ? 1 : 0;
  }
  if (count > 0) {
    scheme.notes.push_back(
        fmt::format("Nodes measure the {} substations that only the EMS does in service; their "
                    "feeders are protected, and their units inhibited",
                    count));
  }
}

}  // namespace

CommissionedScheme load_commissioned_scheme(const std::filesystem::path& deployment,
                                            const std::filesystem::path& grid_file,
                                            const std::filesystem::path& settings_file) {
  CommissionedScheme scheme{.sources = {deployment, grid_file, settings_file}};
  std::erase(scheme.sources, std::filesystem::path());
  if (deployment.empty()) {
    scheme.grid = load_grid(grid_file);
    scheme.settings = make_default_settings(scheme.grid);
  } else {
    read_deployment(deployment, scheme);
  }
  if (!deployment.empty() && !grid_file.empty()) {
    GridModel successor = load_grid(grid_file);
    if (!keeps_ids(scheme.grid, successor)) {
      throw InputError("{}: its IDs are not those of {}; use the file of `rasctl model export`",
                       grid_file.string(), deployment.string());
    }
    scheme.settings = convert_settings(scheme.grid, successor, scheme.settings);
    scheme.grid = std::move(successor);
  }
  if (!settings_file.empty()) {
    scheme.settings = load_settings_file(scheme.grid, scheme.settings, settings_file);
  } else if (!deployment.empty()) {
    scheme.notes.emplace_back(
        "The settings are those of the provisioning; later changes need [grid] settings");
  }
  replace_ems_with_nodes(scheme);
  return scheme;
}

void check_output_directory(const Scenario& scenario, const std::filesystem::path& directory) {
  if (!scenario.scheme) {
    return;
  }
  const auto resolve = [](const std::filesystem::path& path) {
    const auto resolved = std::filesystem::weakly_canonical(std::filesystem::absolute(path));
    return resolved.has_filename() ? resolved : resolved.parent_path();
  };
  const std::filesystem::path output = resolve(directory);
  for (const std::filesystem::path& path : scenario.scheme->sources) {
    const std::filesystem::path source = resolve(path);
    if (const auto ends = std::ranges::mismatch(source, output);
        ends.in1 == source.end() || ends.in2 == output.end()) {
      throw InputError(
          "the output directory {} overlaps {}, which a run must not change; choose another",
          directory.string(), path.string());
    }
  }
}

}  // namespace ras::sim
