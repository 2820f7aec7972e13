#include "controller/daemon/first_model.hpp"

#include <fstream>
#include <set>

#include "base/csv/csv_table.hpp"
#include "base/errors.hpp"
#include "base/files.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"

namespace ras {
namespace {

/// Whether the two lists differ in size, or have one name at different IDs. A rename does neither.
template <typename Element>
bool is_renumbered(const GridModel& stored, const GridModel& model,
                   std::vector<Element> GridModel::*list) {
  const auto list_keys = [&](const GridModel& grid) {
    std::vector<std::pair<SubstationId, std::string>> keys((grid.*list).size());
    for (std::uint32_t id = 0; id < keys.size(); ++id) {
      keys[id] = {std::is_same_v<Element, Feeder> ? grid.get_feeder_substation(id) : 0,
                  fold_name((grid.*list)[id].name)};
    }
    return keys;
  };
  const auto stored_keys = list_keys(stored);
  const std::set known_keys(stored_keys.begin(), stored_keys.end());
  return !std::ranges::equal(stored_keys, list_keys(model),
                             [&](const auto& stored_key, const auto& key) {
                               return key == stored_key || !known_keys.contains(key);
                             });
}

bool has_same_ids(const GridModel& stored, const GridModel& model) {
  return keeps_ids(stored, model) && keeps_ids(model, stored) &&
         !is_renumbered(stored, model, &GridModel::zones) &&
         !is_renumbered(stored, model, &GridModel::substations) &&
         !is_renumbered(stored, model, &GridModel::feeders) &&
         !is_renumbered(stored, model, &GridModel::contingencies);
}

}  // namespace

void bind_data_to_first_model(const ControllerConfig& config, const GridModel& model) {
  const std::filesystem::path path = config.node.data_directory / "first_grid.json";
  const std::string text = read_file(config.grid_path);
  GridModel stored;
  try {
    const std::string stored_text = read_file(path);
    if (stored_text == text) {
      return;
    }
    stored = parse_grid(stored_text, path.string());
  } catch (const std::exception&) {
    // The copy is not synced or checked, so that a slow or faulty disk prevents no start. A torn
    // copy does not parse.
    std::ofstream(path) << text;
    return;
  }
  if (!has_same_ids(stored, model)) {
    throw InputError(
        "{0}: its elements or their order differ from those of {1}, which the stored data refers "
        "to; provision every node with `rasctl init --grid {1}`, no register, and an inventory "
        "without the nodes that were added since, or else move every node's data directory away",
        config.grid_path.string(), path.string());
  }
}

}  // namespace ras
