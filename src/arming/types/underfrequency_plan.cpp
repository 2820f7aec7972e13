#include "arming/types/underfrequency_plan.hpp"

#include <algorithm>

namespace ras {

bool is_in_underfrequency_plan(const GridModel& model, const Settings& settings, FeederId feeder) {
  return model.feeders[feeder].underfrequency_stage && model.has_node_at_feeder(feeder) &&
         !std::ranges::binary_search(settings.protected_feeders, feeder);
}

std::vector<FeederId> list_reserved_feeders(const GridModel& model, const Settings& settings) {
  if (settings.underfrequency_reserve_percent == 0) {
    return {};
  }
  std::vector<FeederId> feeders;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (is_in_underfrequency_plan(model, settings, feeder) && model.feeders[feeder].load_mw > 0) {
      feeders.push_back(feeder);
    }
  }
  std::ranges::stable_sort(feeders, {},
                           [&](FeederId feeder) { return model.get_feeder_zone(feeder); });
  // By stage: the share of the load so far, less what is reserved of it.
  std::vector<double> missing_mw(model.frequency.underfrequency_stages_hz.size());
  std::vector<FeederId> reserved;
  for (const FeederId feeder : feeders) {
    const double load_mw = model.feeders[feeder].load_mw;
    double& stage_mw = missing_mw[model.feeders[feeder].underfrequency_stage.value()];
    stage_mw += load_mw * settings.underfrequency_reserve_percent / 100;
    if (stage_mw > 0) {
      stage_mw -= load_mw;
      reserved.push_back(feeder);
    }
  }
  std::ranges::sort(reserved);
  return reserved;
}

}  // namespace ras
