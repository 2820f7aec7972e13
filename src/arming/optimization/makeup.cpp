// Make-up is a greedy search. It first relieves the overloads, the worst first. Then it replaces
// the rest of the load: in priority order for the balance, and otherwise where it would have
// helped.

#include "arming/optimization/makeup.hpp"

#include <cmath>
#include <map>

#include "arming/optimization/zone_caps.hpp"

namespace ras {
namespace {

/// Make-up may load a branch up to this fraction of its rating, or to its planned flow.
constexpr double allowed_loading = 0.99;
/// A branch above this fraction of its rating is taken to be one that the entry was sized for.
constexpr double binding_loading = 0.9;
/// Priority decides among the feeders that give at least this share of the best relief.
constexpr double min_share_of_best_relief = 0.9;

class MakeupSearch {
 public:
  MakeupSearch(const GridModel& model, const OperatingPoint& point,
               std::vector<FeederId> candidates, const MakeupTarget& target)
      : model_(model),
        feeder_mw_(point.feeder_mw),
        target_(target),
        power_flow_(model, point.topology),
        candidates_(std::move(candidates)),
        flows_mw_(power_flow_.solve(point.feeder_mw, point.generator_mw).branch_flow_mw) {
    // The scheme balances and relieves only the main island.
    std::erase_if(candidates_, [&](FeederId feeder) {
      return power_flow_.get_island(model.feeders[feeder].bus) != 0;
    });
    for (std::size_t branch = 0; branch < flows_mw_.size(); ++branch) {
      const bool is_in_main_island = power_flow_.get_island(model.branches[branch].from_bus) == 0;
      double rating_mw = is_in_main_island ? model.branches[branch].emergency_rating_mw : 0;
      if (!target.measured_flows_mw.empty() && std::isnan(target.measured_flows_mw[branch])) {
        rating_mw = 0;
      } else if (!target.measured_flows_mw.empty()) {
        flows_mw_[branch] = std::copysign(target.measured_flows_mw[branch], flows_mw_[branch]);
      }
      const double flow_mw = std::abs(flows_mw_[branch]);
      const double allowance_mw =
          std::max({std::abs(target.planned_flows_mw[branch]), allowed_loading * rating_mw,
                    flow_mw <= rating_mw ? flow_mw : 0});
      allowances_mw_.push_back(rating_mw > 0 ? allowance_mw : HUGE_VAL);
    }
  }

  MakeupSelection select_feeders() {
    relieve_overloads();
    restore_amount();
    selection_.is_sufficient &= selected_mw_ >= target_.missing_mw - target_.tolerance_mw;
    return selection_;
  }

  double get_selected_mw() const { return selected_mw_; }

  /// The most by which a flow exceeds its rating, among those that the search would relieve.
  double compute_max_overload_mw() const {
    double overload_mw = 0;
    for (std::size_t branch = 0; branch < flows_mw_.size(); ++branch) {
      if (const double flow_mw = std::abs(flows_mw_[branch]); flow_mw > allowances_mw_[branch]) {
        overload_mw = std::max(overload_mw, flow_mw - model_.branches[branch].emergency_rating_mw);
      }
    }
    return overload_mw;
  }

 private:
  using Iterator = std::vector<FeederId>::iterator;

  void relieve_overloads() {
    for (auto worst = find_worst_branch(flows_mw_); worst.second > 1;
         worst = find_worst_branch(flows_mw_)) {
      discard_candidates_above(target_.max_mw);
      if (const auto best = find_best_relief(worst.first); best != candidates_.end()) {
        select_feeder(best);
      } else {
        selection_.is_sufficient &= worst.second * allowed_loading <= 1;
        allowances_mw_[worst.first] = std::abs(flows_mw_[worst.first]);
      }
    }
  }

  void restore_amount() {
    while (selected_mw_ < target_.missing_mw) {
      discard_candidates_above(std::min(target_.max_mw, target_.missing_mw + target_.tolerance_mw));
      const auto branch = target_.has_lost_supply ? std::nullopt : find_most_affected_branch();
      // With no deficit, load that relieves no branch would be shed for nothing.
      const auto next = branch                    ? find_best_relief(*branch)
                        : target_.has_lost_supply ? find_harmless_feeder()
                                                  : candidates_.end();
      if (next == candidates_.end()) {
        return;
      }
      select_feeder(next);
    }
  }

  void discard_candidates_above(double max_total_mw) {
    std::erase_if(candidates_, [&](FeederId feeder) {
      return selected_mw_ + feeder_mw_[feeder] > max_total_mw;
    });
  }

  void select_feeder(Iterator candidate) {
    flows_mw_ = compute_flows_after(*candidate);
    selected_mw_ += feeder_mw_[*candidate];
    selection_.feeders.push_back(*candidate);
    candidates_.erase(candidate);
  }

  /// The branch with the highest ratio of flow to allowance, and that ratio.
  std::pair<std::uint32_t, double> find_worst_branch(const std::vector<double>& flows_mw) const {
    std::pair<std::uint32_t, double> worst = {0, 0};
    for (std::uint32_t branch = 0; branch < flows_mw.size(); ++branch) {
      if (std::abs(flows_mw[branch]) / allowances_mw_[branch] > worst.second) {
        worst = {branch, std::abs(flows_mw[branch]) / allowances_mw_[branch]};
      }
    }
    return worst;
  }

  std::vector<double> compute_flows_after(FeederId feeder) {
    const BusIndex bus = model_.feeders[feeder].bus;
    if (column_bus_ != bus) {
      column_bus_ = bus;
      column_ = power_flow_.compute_ptdf_column(bus);
    }
    std::vector<double> flows_mw = flows_mw_;
    for (std::size_t branch = 0; branch < flows_mw.size(); ++branch) {
      flows_mw[branch] += feeder_mw_[feeder] * column_[branch];
    }
    return flows_mw;
  }

  /// The binding branch whose loading is furthest above its planned one.
  std::optional<std::uint32_t> find_most_affected_branch() const {
    std::optional<std::uint32_t> most_affected;
    double max_increase = 0;
    for (std::uint32_t branch = 0; branch < flows_mw_.size(); ++branch) {
      const double rating_mw = model_.branches[branch].emergency_rating_mw;
      const double increase_mw =
          std::abs(flows_mw_[branch]) - std::abs(target_.planned_flows_mw[branch]);
      if (std::isfinite(allowances_mw_[branch]) &&
          std::abs(flows_mw_[branch]) > binding_loading * rating_mw &&
          increase_mw > max_increase * rating_mw) {
        most_affected = branch;
        max_increase = increase_mw / rating_mw;
      }
    }
    return most_affected;
  }

  Iterator find_best_relief(std::uint32_t branch) {
    auto [row, is_new] = rows_.try_emplace(branch);
    if (is_new) {
      row->second = power_flow_.compute_ptdf_row(branch);
    }
    const auto get_relief = [&, &ptdf = row->second](FeederId feeder) {
      return -std::copysign(1.0, flows_mw_[branch]) * ptdf[model_.feeders[feeder].bus];
    };
    double min_relief = target_.min_relief;
    for (const FeederId feeder : candidates_) {
      min_relief = std::max(min_relief, min_share_of_best_relief * get_relief(feeder));
    }
    return std::ranges::find_if(candidates_,
                                [&](FeederId feeder) { return get_relief(feeder) > min_relief; });
  }

  /// Discards the leading candidates that would cause an overload or worsen the worst one.
  Iterator find_harmless_feeder() {
    const double max_ratio = std::max(1.0, find_worst_branch(flows_mw_).second) + 1e-3;
    const auto harmless = std::ranges::find_if(candidates_, [&](FeederId feeder) {
      return find_worst_branch(compute_flows_after(feeder)).second <= max_ratio;
    });
    return candidates_.erase(candidates_.begin(), harmless);
  }

  const GridModel& model_;
  const std::vector<double>& feeder_mw_;
  const MakeupTarget& target_;
  const PowerFlow power_flow_;
  std::vector<FeederId> candidates_;
  std::vector<double> flows_mw_;
  std::vector<double> allowances_mw_;
  MakeupSelection selection_;
  double selected_mw_ = 0;
  std::map<std::uint32_t, std::vector<double>> rows_;
  std::optional<BusIndex> column_bus_;
  std::vector<double> column_;
};

}  // namespace

std::vector<FeederId> list_shed_candidates(const GridModel& model, const TableDetails& details,
                                           const Settings& settings, const GridSnapshot& state,
                                           std::optional<ZoneId> zone) {
  std::vector<FeederId> candidates;
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (state.feeders[feeder].is_sheddable && !state.feeders[feeder].has_failed_breaker &&
        (!zone || zone == model.get_feeder_zone(feeder)) &&
        !std::ranges::binary_search(details.unavailable_feeders, feeder)) {
      candidates.push_back(feeder);
    }
  }
  std::ranges::stable_sort(candidates, {}, [&](FeederId feeder) {
    const ZoneId feeder_zone = model.get_feeder_zone(feeder);
    return std::tuple(!state.feeders[feeder].is_trusted, settings.zone_priorities[feeder_zone],
                      feeder_zone);
  });
  // The table has applied the caps of its own settings only.
  for (const auto& cap : settings.zone_caps_mw) {
    const ZoneId capped_zone = cap.first;
    double free_mw = cap.second - compute_committed_mw(model, state, {}, capped_zone);
    std::erase_if(candidates, [&](FeederId feeder) {
      if (model.get_feeder_zone(feeder) != capped_zone) {
        return false;
      }
      const double load_mw = get_total_mw(details, {&feeder, 1});
      const bool exceeds_cap = load_mw > free_mw;
      free_mw -= exceeds_cap ? 0 : load_mw;
      return exceeds_cap;
    });
  }
  return candidates;
}

std::vector<FeederId> select_by_priority(std::span<const double> feeder_mw,
                                         std::vector<FeederId> candidates, double amount_mw) {
  std::size_t count = 0;
  for (; count < candidates.size() && amount_mw > 0; ++count) {
    amount_mw -= feeder_mw[candidates[count]];
  }
  candidates.resize(count);
  return candidates;
}

MakeupSelection select_makeup(const GridModel& model, const OperatingPoint& point,
                              std::vector<FeederId> candidates, const MakeupTarget& target,
                              std::span<const FeederId> last_resorts) {
  if (!last_resorts.empty()) {
    if (auto selection = select_makeup(model, point, candidates, target); selection.is_sufficient) {
      return selection;
    }
    candidates.insert(candidates.end(), last_resorts.begin(), last_resorts.end());
  }
  MakeupSearch search(model, point, candidates, target);
  const double max_relief_mw =
      target.relief_bound.compute_max_mw(target.contingencies, search.compute_max_overload_mw());
  MakeupSelection selection = search.select_feeders();
  const double committed_mw = std::max(0.0, target.missing_mw) + target.entry_mw;
  if (search.get_selected_mw() <= committed_mw + target.tolerance_mw + max_relief_mw) {
    return selection;
  }
  // A part of that relief would be followed by the next part in the next round.
  MakeupTarget replacement = target;
  replacement.max_mw =
      committed_mw > 0 ? std::min(target.max_mw, committed_mw + target.tolerance_mw) : 0;
  return MakeupSearch(model, point, std::move(candidates), replacement).select_feeders();
}

}  // namespace ras
