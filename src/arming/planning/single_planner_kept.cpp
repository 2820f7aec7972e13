// The part of SinglePlanner that reads the previous table's plan, and writes the next one.

#include "arming/planning/single_planner.hpp"

namespace ras {
namespace {

/// Drift alone changes the units of a smaller share of the contingencies in one table.
constexpr double max_steady_unit_share = 0.02;

}  // namespace

const KeptSingle* SinglePlanner::find_kept_single(ContingencyId id) const {
  return kept_.plan != nullptr && id < kept_.plan->singles.size() ? &kept_.plan->singles[id]
                                                                  : nullptr;
}

bool SinglePlanner::needs_review(ContingencyId id) const {
  const KeptSingle* const kept = find_kept_single(id);
  return kept == nullptr || is_review_due(kept_.snapshot_time, goals_.size(), id) ||
         (!kept->is_secure && !kept_.is_steady);
}

void SinglePlanner::apply_kept_single(ContingencyId id, const UnitSet& units) {
  const KeptSingle* const kept = find_kept_single(id);
  if (kept == nullptr || kept->units != units) {
    goals_[id].kept.reset();
    return;
  }
  const ShedOrder& order = table_.get_order();
  KeptEntry entry{.plan = {.ranks = order.find_commanded_ranks(kept->feeders),
                           .binding_branches = kept->binding_branches,
                           .gap_scale = kept->gap_scale},
                  .is_secure = kept->is_secure,
                  .waste_mw = kept->waste_mw,
                  .blocked_relief_mw = kept->blocked_relief_mw,
                  .needs_review = needs_review(id)};
  entry.dropped_mw =
      double(kept->feeders.size() - entry.plan.ranks.size()) * order.get_mean_load_mw();
  // A repair takes these again only if no other feeder can do the job.
  std::erase_if(entry.plan.ranks, [&](Rank rank) {
    const RankedFeeder& feeder = order.feeders[rank];
    const bool is_last_resort = feeder.is_estimated || feeder.is_silent;
    entry.dropped_mw += is_last_resort ? feeder.load_mw : 0;
    return is_last_resort;
  });
  goals_[id].kept = std::move(entry);
}

void SinglePlanner::start_kept_single(ContingencyId id) {
  const KeptSingle* const kept = find_kept_single(id);
  if (kept == nullptr) {
    return;
  }
  if (!kept->is_secure && !needs_review(id)) {
    goals_[id].max_relief_mw = kept->max_relief_mw;
  }
  apply_kept_single(id, {});
  if (!kept->units.empty() && can_trip_units(id) &&
      (corrections_ == nullptr || !corrections_->has_failed(id, kept->units))) {
    if (const auto indices = unit_trips_->find_indices(kept->units);
        indices && unit_trips_->fits_single(*indices)) {
      select_units(id, *indices);
    }
  }
}

bool SinglePlanner::needs_comparison(ContingencyId id) const {
  const SingleEntry& single = table_.get_singles()[id];
  const KeptSingle* const kept = find_kept_single(id);
  if (kept == nullptr || needs_review(id) || !single.is_kept) {
    return !candidates_[id].empty() || !baselines_[id].is_secure;
  }
  return !candidates_[id].empty() &&
         ((!single.is_secure && !std::ranges::equal(candidates_[id], kept->candidates)) ||
          (corrections_ != nullptr &&
           (corrections_->has_failed(id, kept->units) ||
            corrections_->find_checked_units(id).value_or(kept->units) != kept->units)));
}

void SinglePlanner::store_plan(TablePlan& plan) const {
  const ShedOrder& order = table_.get_order();
  plan.base_feeders = order.list_feeder_ids(base_plan_.ranks);
  std::size_t new_unit_count = 0;
  for (ContingencyId id = 0; id < goals_.size(); ++id) {
    const SingleEntry& single = table_.get_singles()[id];
    KeptSingle& kept = plan.singles.emplace_back(
        KeptSingle{.feeders = order.list_feeder_ids(single.plan.ranks),
                   .is_secure = single.is_secure,
                   .binding_branches = single.plan.binding_branches,
                   .gap_scale = single.plan.gap_scale,
                   .blocked_relief_mw = single.blocked_relief_mw,
                   .waste_mw = order.compute_load_mw(single.plan.ranks) - single.plan.optimum_mw,
                   .max_relief_mw = goals_[id].max_relief_mw});
    if (!baselines_.empty()) {
      kept.units = unit_trips_->list_ids(table_.get_common().contingencies[id].units);
      kept.baseline = baselines_[id];
      kept.candidates = candidates_[id];
      const KeptSingle* const previous = find_kept_single(id);
      new_unit_count += previous != nullptr && previous->units != kept.units ? 1 : 0;
    }
  }
  plan.has_new_units = double(new_unit_count) > max_steady_unit_share * double(goals_.size());
}

}  // namespace ras
