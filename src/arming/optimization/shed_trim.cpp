// The rows are generated as in shed_optimizer.cpp: remove what the known rows allow, run the power
// flow, add the worst row, and start again. Most calls end before the first power flow, because the
// binding branches of the previous table already leave nothing to remove.

#include "arming/optimization/shed_trim.hpp"

#include <numeric>

#include "arming/optimization/overload_search.hpp"
#include "base/sort_unique.hpp"

namespace ras {
namespace {

constexpr int max_trim_round_count = 6;
/// The relief of a feeder that helps no row, so that the most expensive of those goes first.
constexpr double min_usefulness = 0.01;
/// The cost of BusGroup::position, which keeps the entries of nearby contingencies overlapping.
constexpr double trim_nesting_weight = 0.5;

struct TrimRow {
  /// By index into the plan's ranks, for each MW.
  std::vector<double> reliefs;
  double slack_mw = 0;
};

/// In ascending order.
std::vector<Rank> select_removable(const ShedOrder& order, std::span<const Rank> ranks,
                                   std::vector<TrimRow> rows, double spare_mw) {
  std::vector<std::pair<double, std::size_t>> scores;
  scores.reserve(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    double usefulness = min_usefulness;
    for (const TrimRow& row : rows) {
      usefulness = std::max(usefulness, row.reliefs[index]);
    }
    const BusGroup& group = order.get_group(ranks[index]);
    const double position = rows.empty() ? 0 : group.position;
    scores.emplace_back(usefulness / (group.cost + trim_nesting_weight * position), index);
  }
  std::ranges::sort(scores);
  std::vector<Rank> removable;
  for (const auto& score : scores) {
    const std::size_t index = score.second;
    const double load_mw = order.feeders[ranks[index]].load_mw;
    if (load_mw <= spare_mw && std::ranges::all_of(rows, [&](const TrimRow& row) {
          return row.reliefs[index] * load_mw <= std::max(0.0, row.slack_mw);
        })) {
      spare_mw -= load_mw;
      for (TrimRow& row : rows) {
        row.slack_mw -= row.reliefs[index] * load_mw;
      }
      removable.push_back(ranks[index]);
    }
  }
  std::ranges::sort(removable);
  return removable;
}

TrimRow make_trim_row(const ShedOrder& order, std::span<const Rank> ranks, double slack_mw,
                      const auto& get_relief) {
  TrimRow row{.slack_mw = slack_mw};
  row.reliefs.reserve(ranks.size());
  for (const Rank rank : ranks) {
    row.reliefs.push_back(get_relief(order.feeders[rank].bus));
  }
  return row;
}

/// The loadings of those of the branches that are monitored and stay closed.
std::vector<Loading> list_branch_loadings(const OutageModel& outages, const ShedOrder& order,
                                          const Outage& outage, const Shed& shed,
                                          std::span<const std::uint32_t> branches) {
  std::vector<ShedLoad> loads;
  order.list_shed_loads(shed.members, loads);
  std::vector<Loading> loadings;
  for (const std::uint32_t branch : branches) {
    if (const auto row = outages.find_row(branch); row && !outage.opens_row(*row)) {
      const RowSum sum = outage.make_row_sum(*row);
      float flow = 0;
      for (std::size_t index = 0; index < RowSum::max_size; ++index) {
        flow += sum.weights[index] *
                (outages.get_intact_flows()[sum.rows[index]] + shed.effect[sum.rows[index]] +
                 outage.compute_unit_effect(sum.rows[index]));
      }
      const float direction = std::copysign(1.0F, flow);
      loadings.push_back({.row = *row,
                          .direction = direction,
                          .margin = outage.compute_margin(*row, loads, direction)});
    }
  }
  return loadings;
}

}  // namespace

double compute_slack_mw(const ShedOrder& order, const ShedRequirement& requirement,
                        const RankSet& members) {
  double slack_mw = -requirement.required_mw;
  for (const Rank rank : members.list_ranks()) {
    slack_mw += requirement.bus_relief[order.feeders[rank].bus] * order.feeders[rank].load_mw;
  }
  return slack_mw;
}

void trim_shed(const OutageModel& outages, const ShedOrder& order, const Outage& outage,
               const TrimGoal& goal, ShedPlan& plan, Shed& shed) {
  if (plan.ranks.empty()) {
    return;
  }
  std::vector<TrimRow> rows;
  rows.reserve(goal.requirements.size() + plan.binding_branches.size() + max_trim_round_count);
  for (const ShedRequirement& requirement : goal.requirements) {
    rows.push_back(make_trim_row(order, plan.ranks,
                                 compute_slack_mw(order, requirement, shed.members),
                                 [&](BusIndex bus) { return requirement.bus_relief[bus]; }));
  }
  const auto add_row = [&](const Loading& loading) {
    const Outage::Sensitivity sensitivity = outage.make_sensitivity(loading);
    const MonitoredBranch& monitored = outages.get_monitored(loading);
    rows.push_back(
        make_trim_row(order, plan.ranks,
                      (goal.targets[loading.row] - monitored.target) * monitored.limit_mw -
                          sensitivity.get_excess_mw(shed.effect),
                      [&](BusIndex bus) { return sensitivity.get_relief(bus); }));
  };
  std::vector<Loading> loadings =
      list_branch_loadings(outages, order, outage, shed, plan.binding_branches);
  std::ranges::for_each(loadings, add_row);
  const double spare_mw = order.compute_load_mw(shed.members) - goal.min_load_mw;
  OverloadSearch search(outages, order);
  for (int round = 0; round < max_trim_round_count; ++round) {
    const std::vector<Rank> removable = select_removable(order, plan.ranks, rows, spare_mw);
    if (order.compute_load_mw(removable) <= goal.min_saving_mw) {
      return;
    }
    Shed trimmed = shed;
    trimmed.remove_feeders(outages, order, removable);
    if (const auto loading =
            search.find_excess(outage, trimmed.members, trimmed.effect, goal.targets, loadings)) {
      add_row(loadings.emplace_back(*loading));
      plan.binding_branches.push_back(outages.get_monitored(*loading).branch);
      sort_unique(plan.binding_branches);
    } else if (!search.find_overload(outage, trimmed)) {
      std::erase_if(plan.ranks, [&](Rank rank) { return !trimmed.members.contains(rank); });
      shed = std::move(trimmed);
      return;
    } else {
      return;
    }
  }
}

}  // namespace ras
