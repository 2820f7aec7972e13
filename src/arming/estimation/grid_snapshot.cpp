#include "arming/estimation/grid_snapshot.hpp"

namespace ras {

GridSnapshot make_nominal_snapshot(const GridModel& model, double load_scale) {
  GridSnapshot snapshot{.frequency_hz = model.frequency.nominal_hz};
  for (FeederId id = 0; id < model.feeders.size(); ++id) {
    snapshot.feeders.push_back({.mw = static_cast<float>(load_scale * model.feeders[id].load_mw),
                                .is_sheddable = model.has_node_at_feeder(id)});
  }
  for (const Generator& generator : model.generators) {
    const double scale = generator.is_interconnector ? 1 : load_scale;
    const double output_mw = generator.is_in_service ? scale * generator.output_mw : 0;
    snapshot.generators.push_back({static_cast<float>(output_mw), generator.is_in_service});
  }
  for (const Branch& branch : model.branches) {
    snapshot.branches.push_back({.is_closed = branch.is_in_service, .is_trusted = false});
  }
  snapshot.substations.assign(model.substations.size(), SubstationHealth::healthy);
  return snapshot;
}

}  // namespace ras
