// A constraint's level is in units of relief. A contingency's weight is the flow that it adds
// before its own entry's part of the list is shed, and the thresholds start at the headroom. So the
// headroom counts once, and so does a feeder that several entries share.

#include "arming/relief_list.hpp"

#include <cmath>

namespace ras {
namespace {

/// A feeder is listed if it relieves the branch by this fraction of its load.
constexpr double min_sensitivity = 0.03;
constexpr std::size_t max_list_size = 600;
/// A list ends once it can relieve this multiple of the branch's limit.
constexpr double max_relief_fraction = 1.5;
constexpr double units_per_feeder = 8;

}  // namespace

DraftConstraint make_explicit_entry(const ContingencySet& contingencies, std::vector<Rank> ranks,
                                    std::vector<std::uint32_t> branches) {
  std::vector<std::uint32_t> thresholds(ranks.size());
  return {std::move(ranks), std::move(thresholds), {{contingencies, 1}}, std::move(branches)};
}

ReliefListBuilder::ReliefListBuilder(const OutageModel& outages, const ShedOrder& order,
                                     const std::vector<SingleEntry>& singles,
                                     const std::vector<ContingencyId>& participants)
    : outages_(outages), order_(order), singles_(singles), participants_(participants) {
  for (std::uint32_t level = 0; level < outages.get_levels().size(); ++level) {
    FlowVector& base = base_flows_.emplace_back();
    Outage(outages, {}).compute_flows(level, outages.make_zero_vector(), base);
    Eigen::MatrixXf& changes = changes_.emplace_back(participants.size(), base.size());
    for (Eigen::Index index = 0; index < changes.rows(); ++index) {
      // The opened branch itself, whose flow is exactly 0, is not loaded in either direction.
      const FlowVector& flows = singles[participants[index]].flows[level];
      changes.row(index) = (flows.array() == 0).select(0, flows - base);
    }
  }
}

ReliefListBuilder::Exposure ReliefListBuilder::compute_exposure(std::uint32_t row,
                                                                float direction) const {
  std::optional<Exposure> worst;
  for (std::uint32_t level = 0; level < changes_.size(); ++level) {
    Exposure exposure{{row, level, direction, direction * base_flows_[level][row]},
                      direction * changes_[level].col(row)};
    std::array<float, ContingencySet::max_size> largest{};
    std::ranges::partial_sort_copy(exposure.changes, largest, std::greater{});
    exposure.worst_total = exposure.loading.fraction;
    for (const float change : largest) {
      exposure.worst_total += std::max(0.0F, change);
    }
    if (!worst || exposure.worst_total > worst->worst_total) {
      worst = std::move(exposure);
    }
  }
  return *worst;
}

bool ReliefListBuilder::needs_terms(std::uint32_t row, float direction) const {
  return compute_exposure(row, direction).worst_total > 1;
}

std::vector<Rank> ReliefListBuilder::order_feeders(const Outage::Sensitivity& sensitivity,
                                                   const RankSet& first,
                                                   double max_relief_mw) const {
  std::vector<std::pair<double, const BusGroup*>> scores;
  for (const BusGroup& group : order_.groups) {
    if (const double relief = sensitivity.get_relief(group.bus); relief >= min_sensitivity) {
      scores.emplace_back(relief / group.cost, &group);
    }
  }
  std::ranges::sort(scores, std::greater{});
  std::vector<Rank> ranks;
  double relief_mw = 0;
  for (const auto& [score, group] : scores) {
    if (relief_mw > max_relief_mw || ranks.size() >= max_list_size) {
      break;
    }
    for (const Rank rank : group->ranks) {
      ranks.push_back(rank);
      relief_mw += score * group->cost * order_.feeders[rank].load_mw;
    }
  }
  std::ranges::stable_partition(ranks, [&](Rank rank) { return first.contains(rank); });
  return ranks;
}

DraftConstraint ReliefListBuilder::build(std::uint32_t row, float direction) const {
  const MonitoredBranch& monitored = outages_.get_monitored()[row];
  const Exposure exposure = compute_exposure(row, direction);

  // The list is ordered for the grid without the contingency that loads the branch most.
  Eigen::Index dominant_index = 0;
  const bool has_dominant = exposure.changes.maxCoeff(&dominant_index) > 0;
  const ContingencyId dominant = participants_[dominant_index];
  const Outage outage(outages_, has_dominant ? ContingencySet{dominant} : ContingencySet{});
  const Outage::Sensitivity sensitivity = outage.make_sensitivity(exposure.loading);
  DraftConstraint constraint{.ranks = order_feeders(sensitivity, singles_[dominant].shed.members,
                                                    max_relief_fraction * monitored.limit_mw),
                             .branches = {monitored.branch}};
  if (constraint.ranks.empty()) {
    return constraint;
  }

  std::vector<double> cumulative_mw = {0};
  for (const Rank rank : constraint.ranks) {
    const RankedFeeder& feeder = order_.feeders[rank];
    cumulative_mw.push_back(cumulative_mw.back() +
                            sensitivity.get_relief(feeder.bus) * feeder.load_mw);
  }
  const double margin_mw = (1 - monitored.target) * monitored.limit_mw;
  const double unit_mw = std::min(
      margin_mw, cumulative_mw.back() / double(constraint.ranks.size()) / units_per_feeder);
  const bool has_terms = exposure.worst_total > 1;
  const double headroom_mw =
      has_terms ? (monitored.target - exposure.loading.fraction) * monitored.limit_mw : 0;
  for (std::size_t index = 0; index < constraint.ranks.size(); ++index) {
    constraint.thresholds.push_back(std::lround((headroom_mw + cumulative_mw[index]) / unit_mw));
  }

  for (Eigen::Index index = 0; has_terms && index < exposure.changes.size(); ++index) {
    const RankSet& members = singles_[participants_[index]].shed.members;
    std::size_t depth = 0;
    while (depth < constraint.ranks.size() && members.contains(constraint.ranks[depth])) {
      ++depth;
    }
    const double load_mw = exposure.changes[index] * monitored.limit_mw + cumulative_mw[depth];
    if (load_mw > margin_mw / 2) {
      // By itself, a contingency selects nothing beyond its own entry.
      const std::uint32_t max_weight =
          depth < constraint.ranks.size() ? constraint.thresholds[depth] : UINT32_MAX;
      constraint.terms.push_back(
          {{participants_[index]},
           std::min<std::uint32_t>(max_weight, std::lround(load_mw / unit_mw))});
    }
  }
  return constraint;
}

}  // namespace ras
