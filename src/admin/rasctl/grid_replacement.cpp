#include "admin/rasctl/grid_replacement.hpp"

#include <set>

#include "admin/config/file_names.hpp"
#include "admin/provisioning/deployment_directory.hpp"
#include "grid/change/model_merge.hpp"
#include "grid/grid_file.hpp"

namespace ras::rasctl {
namespace {

namespace fs = std::filesystem;

bool is_deployed_model(const fs::path& grid_file) {
  std::error_code error;
  const fs::path path = fs::canonical(grid_file, error);
  const fs::path authority = get_authority_directory(path.parent_path().parent_path());
  return !error && path == authority / file_names::grid;
}

/// Whether current has an element in service, and proposed has none of those under its name.
template <typename Element>
bool discards_all(const std::vector<Element>& current, const std::vector<Element>& proposed,
                  const IdMap& ids) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (ids[index] < current.size() && !current[ids[index]].is_retired &&
        fold_name(current[ids[index]].name) == fold_name(proposed[index].name)) {
      return false;
    }
  }
  return !std::ranges::all_of(current, &Element::is_retired);
}

/// Whether a case's load of a whole bus would take the place of a feeder in service.
bool replaces_feeder(const GridModel& current, const GridModel& proposed, const IdMaps& ids) {
  const std::set<FeederId> kept(ids.feeders.begin(), ids.feeders.end());
  std::set<BusIndex> load_buses;
  for (const Feeder& feeder : proposed.feeders) {
    load_buses.insert(ids.buses[feeder.bus]);
  }
  for (FeederId id = 0; id < current.feeders.size(); ++id) {
    const Feeder& feeder = current.feeders[id];
    if (!feeder.is_retired && !kept.contains(id) && load_buses.contains(feeder.bus)) {
      return true;
    }
  }
  return false;
}

/// A copy of a deployed model can have a renamed feeder. As a new one it would take the next ID,
/// which the nodes' files have for the feeder that the copy appends.
void refuse_shifted_feeders(const GridModel& current, const GridModel& proposed, const IdMap& ids) {
  const std::size_t count = current.feeders.size();
  if (!keeps_ids(current, proposed) || ids.size() <= count || ids[count] <= count) {
    return;
  }
  for (FeederId id = 0; id < count; ++id) {
    if (ids[id] >= count && std::ranges::find(ids, id) == ids.end()) {
      throw InputError(
          "feeders[{0}] is '{1}', but feeder {0} in service is '{2}'; give --rename "
          "\"feeder:{3}/{2}={1}\" if it is the same one, or else list '{2}' with is_retired",
          id, proposed.feeders[id].name, current.feeders[id].name,
          current.substations[current.get_feeder_substation(id)].name);
    }
  }
}

}  // namespace

std::vector<Rename> list_deployed_renames(const GridModel& current, const std::string& grid_file) {
  if (!is_deployed_model(grid_file)) {
    return {};
  }
  const GridModel deployed = load_grid(grid_file);
  if (!keeps_ids(current, deployed) && !keeps_ids(deployed, current)) {
    throw InputError("{}: its IDs are those of other equipment in the controllers' model",
                     grid_file);
  }
  std::vector<Rename> renames;
  const auto add_renames = [&](const char* kind, auto list) {
    for (std::size_t id = 0; id < std::min((current.*list).size(), (deployed.*list).size()); ++id) {
      if ((current.*list)[id].name != (deployed.*list)[id].name) {
        renames.push_back({kind, id, (deployed.*list)[id].name});
      }
    }
  };
  add_renames("zone", &GridModel::zones);
  add_renames("substation", &GridModel::substations);
  add_renames("feeder", &GridModel::feeders);
  return renames;
}

void check_grid_replacement(const GridModel& current, const GridModel& proposed,
                            const SchemeFiles& files) {
  const IdMaps ids = match_models(current, proposed);
  const auto refuse = [&](std::string_view kind) {
    throw InputError(
        "{0}: would replace the {1} in service with its own; add --{1} with their "
        "register, which `rasctl export {1}` writes",
        files.grid_file, kind);
  };
  if (files.feeders_file.empty()) {
    if (discards_all(current.feeders, proposed.feeders, ids.feeders) ||
        (!is_json_grid(files.grid_file) && replaces_feeder(current, proposed, ids))) {
      refuse("feeders");
    }
    refuse_shifted_feeders(current, proposed, ids.feeders);
  }
  if (files.contingencies_file.empty() && !is_json_grid(files.grid_file) &&
      discards_all(current.contingencies, proposed.contingencies, ids.contingencies)) {
    refuse("contingencies");
  }
}

}  // namespace ras::rasctl
