#include "controller/daemon/first_model.hpp"

#include <fstream>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "config/data_directory.hpp"
#include "config/file_names.hpp"
#include "config/first_feeders.hpp"
#include "config/key_files.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"
#include "raft/storage/raft_store.hpp"

namespace ras {
namespace {

template <typename Element>
bool is_list_renumbered(const GridModel& stored, const GridModel& model,
                        std::vector<Element> GridModel::*list) {
  const auto get_numbering = [&](const GridModel& grid) {
    ElementNumbering numbering;
    for (std::uint32_t id = 0; id < (grid.*list).size(); ++id) {
      const SubstationId scope =
          std::is_same_v<Element, Feeder> ? grid.get_feeder_substation(id) : 0;
      numbering.emplace_back(id, fmt::format("{}/{}", scope, fold_name((grid.*list)[id].name)));
    }
    return numbering;
  };
  return is_renumbered(get_numbering(stored), get_numbering(model));
}

bool has_same_ids(const GridModel& stored, const GridModel& model) {
  return keeps_ids(stored, model) && keeps_ids(model, stored) &&
         !is_list_renumbered(stored, model, &GridModel::zones) &&
         !is_list_renumbered(stored, model, &GridModel::substations) &&
         !is_list_renumbered(stored, model, &GridModel::feeders) &&
         !is_list_renumbered(stored, model, &GridModel::contingencies);
}

std::filesystem::path get_copy_path(const ControllerConfig& config) {
  return config.node.data_directory / file_names::first_grid;
}

/// False if `rasctl init` may have been run again since the data was created.
bool has_original_provisioning(const ControllerConfig& config) {
  const std::uint32_t id = config.node.layout.deployment_id;
  if (id == 0) {
    // No later `rasctl init` assigns 0, and `rasctl model provision` keeps the first model.
    return has_first_release_layout(config.node) ||
           std::filesystem::exists(config.grid_path.parent_path() / file_names::deployed_model);
  }
  // Release 0.2 wrote no such file, and gave each controller the secret from which the ID derives.
  std::uint32_t provisioning_id = 0;
  std::ifstream(config.grid_path.parent_path() / file_names::provisioning_id) >> provisioning_id;
  return has_deployment_mark(config.node) &&
         (provisioning_id == id ||
          std::ranges::any_of(config.node.keys.epochs, [&](const KeyEpoch& epoch) {
            return derive_deployment_id(epoch.secret) == id;
          }));
}

}  // namespace

void check_first_model_is_known(const ControllerConfig& config) {
  std::error_code ignored_error;
  if (!std::filesystem::exists(config.node.data_directory / RaftStore::file_name, ignored_error) ||
      has_original_provisioning(config)) {
    return;
  }
  try {
    load_grid(get_copy_path(config));
  } catch (const std::runtime_error& error) {
    throw InputError(
        "{}; the stored data refers to that model by ID, and may be from another provisioning than "
        "{}; copy the grid.json of the data's provisioning to {}, or else move the data directory "
        "away",
        error.what(), config.grid_path.string(), get_copy_path(config).string());
  }
}

bool bind_data_to_first_model(const ControllerConfig& config, const GridModel& model) {
  const std::filesystem::path path = get_copy_path(config);
  // It also shows a change that a third provisioning has undone.
  const std::filesystem::path mark_path =
      config.node.data_directory / file_names::first_grid_changed;
  std::error_code ignored_error;
  const bool is_marked = std::filesystem::exists(mark_path, ignored_error);
  const std::string text = read_file(config.grid_path);
  GridModel stored;
  try {
    const std::string stored_text = read_file(path);
    if (stored_text == text) {
      return is_marked;
    }
    stored = parse_grid(stored_text, path.string());
  } catch (const std::exception&) {
    // The copy is not synced or checked, so that a slow or faulty disk prevents no start. A torn
    // copy does not parse.
    std::ofstream(path) << text;
    return is_marked;
  }
  if (!has_same_ids(stored, model)) {
    throw InputError(
        "{0}: its elements or their order differ from those of {1}, which the stored data refers "
        "to; provision every node with `rasctl init --grid {1}`, no register, and an inventory "
        "without the nodes that were added since, or else move every node's data directory away",
        config.grid_path.string(), path.string());
  }
  std::ofstream(mark_path).close();
  return true;
}

}  // namespace ras
