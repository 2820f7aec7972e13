#include "controller/backup_shed/loop_plan.hpp"

#include "arming/analysis/entry_physics.hpp"
#include "arming/optimization/makeup.hpp"

namespace ras {

CommitMakeup make_verdict(const StoredEvent& event) {
  return {.order = {.event = event.record},
          .is_sufficient = event.is_makeup_sufficient,
          .deferred_mw = event.deferred_mw,
          .is_unit_relief_sufficient = event.is_unit_relief_sufficient};
}

std::vector<FeederId> list_order_candidates(const GridModel& model, const PlanInputs& inputs,
                                            const TableDetails& bounding_details,
                                            std::optional<ZoneId> zone) {
  std::vector<FeederId> candidates = list_shed_candidates(
      model, *inputs.newest_details, inputs.settings->settings, inputs.state, zone);
  // A feeder that the table took as open has used none of the cap.
  std::erase_if(candidates, [&](FeederId feeder) {
    return std::ranges::binary_search(bounding_details.unavailable_feeders, feeder) &&
           get_total_mw(bounding_details, {&feeder, 1}) != 0;
  });
  return candidates;
}

std::vector<FeederId> list_last_resorts(const GridModel& model, const PlanInputs& inputs) {
  std::vector<FeederId> feeders;
  for (FeederId feeder = 0; feeder < inputs.state.feeders.size(); ++feeder) {
    const PointState& state = inputs.state.feeders[feeder];
    if (state.has_failed_breaker && state.is_sheddable &&
        !inputs.settings->settings.zone_caps_mw.contains(model.get_feeder_zone(feeder))) {
      feeders.push_back(feeder);
    }
  }
  return feeders;
}

double assign_feeders(std::span<const FeederId> feeders, std::span<const double> feeder_mw,
                      double max_mw, LoopAction& action) {
  double total_mw = 0;
  for (const FeederId feeder : feeders) {
    total_mw += feeder_mw[feeder];
    if (total_mw <= max_mw) {
      action.order.feeders.push_back(feeder);
      action.planned_mw = total_mw;
    }
  }
  std::ranges::sort(action.order.feeders);
  return total_mw - action.planned_mw;
}

std::vector<double> compute_base_flows_mw(const GridModel& model, const TableDetails& details) {
  return EntryPhysics(model, details, {}).solve_after_shed({}).branch_flow_mw;
}

}  // namespace ras
