#include "controller/state/expired_model.hpp"

namespace ras {

FeederNames get_feeder_names(const GridModel& grid, FeederId feeder) {
  return {grid.feeders.at(feeder).name, grid.substations[grid.get_feeder_substation(feeder)].name,
          grid.zones[grid.get_feeder_zone(feeder)].name};
}

ExpiredModel make_expired_model(const ModelRevision& model, const GridModel& successor) {
  const GridModel& grid = *model.grid;
  ExpiredModel expired{model.attribution.time, model.settings_revision, grid.feeders.size(),
                       grid.contingencies.size()};
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    const FeederNames names = get_feeder_names(grid, id);
    const FeederNames next = get_feeder_names(successor, id);
    if (names.feeder != next.feeder || names.substation != next.substation ||
        names.zone != next.zone) {
      expired.feeder_names[id] = {names.feeder, names.substation, names.zone};
    }
  }
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    if (grid.contingencies[id].name != successor.contingencies.at(id).name) {
      expired.contingency_names[id] = grid.contingencies[id].name;
    }
  }
  return expired;
}

}  // namespace ras
