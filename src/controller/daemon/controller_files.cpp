#include "controller/daemon/controller_files.hpp"

#include <nlohmann/json.hpp>
#include <random>

#include "arming/reporting/computed_image.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/file_names.hpp"
#include "controller/daemon/first_model.hpp"
#include "field/daemon/daemon_program.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

StoredTable load_provisioned_default(const GridModel& model, const std::filesystem::path& path) {
  const auto details_path = path.parent_path() / file_names::default_table_details;
  const std::string details_text = read_file(details_path);
  StoredTable stored =
      make_provisioned_table(load_table_image(path), {details_text.begin(), details_text.end()});
  const auto computed = decode_computed_table(stored.image);
  if (!computed || computed->table.common.feeder_count != model.feeders.size() ||
      computed->table.common.contingencies.size() != model.contingencies.size()) {
    throw InputError("{}: not a table for a grid of {} feeders and {} contingencies", path.string(),
                     model.feeders.size(), model.contingencies.size());
  }
  const auto details = decode_table_details(stored.details);
  if (!details || details->feeder_kw.size() != model.feeders.size()) {
    throw InputError("{}: not the details of a table for {} feeders", details_path.string(),
                     model.feeders.size());
  }
  return stored;
}

}  // namespace

ControllerSetup load_controller_setup(const ControllerConfig& config) {
  const auto model = std::make_shared<const GridModel>(load_grid(config.grid_path));
  const auto deployed_path = config.grid_path.parent_path() / file_names::deployed_model;
  std::random_device entropy;
  ControllerSetup setup{
      .consensus = {.self = config.node.node.index,
                    .peer_count = config.node.layout.controller_count,
                    .seed = std::uniform_int_distribution<std::uint64_t>()(entropy),
                    .snapshot_threshold_bytes = snapshot_threshold_bytes,
                    .contact_timeout = timing::scale_to_network(raft::Config{}.contact_timeout)},
      .model = model,
      .initial_settings =
          load_settings_file(*model, make_default_settings(*model), config.initial_settings_path),
      .provisioned_default = std::make_shared<const StoredTable>(
          load_provisioned_default(*model, config.node.default_table_path)),
      .unicast_rate_mbit_s = config.node.wan.multicast
                                 ? std::nullopt
                                 : std::optional(config.node.wan.unicast_rate_mbit_s),
      .deployed_model =
          std::filesystem::exists(deployed_path)
              ? std::make_shared<const DeployedModel>(load_deployed_model(deployed_path))
              : nullptr,
      .may_provisioning_change = true,
      .catches_step_errors = true};
  setup.has_first_model_changed = bind_data_to_first_model(config, *model);
  return setup;
}

}  // namespace ras
