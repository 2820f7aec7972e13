#include "arming/analysis/pair_filter.hpp"

#include "base/parallel_for.hpp"

namespace ras {
namespace {

/// A pair with a larger bound on its interaction gets a full power flow. As a fraction of a limit.
constexpr float max_independent_interaction = 0.01F;
/// Of the singles. A pair of one that lacks a common feeder is dependent.
constexpr double min_common_share = 0.8;

}  // namespace

PairFilter::PairFilter(const DraftTable& table, const std::vector<ContingencyId>& participants,
                       std::size_t thread_count)
    : table_(table), common_shed_(table.get_outages(), table.get_order()), views_{{true}} {
  find_common_shed(participants);
  if (!table.get_outages().has_unit_gains()) {
    views_.push_back({false});
  }
  for (View& view : views_) {
    view.singles.resize(table.get_singles().size());
    run_parallel_for(participants.size(), thread_count, [&](std::size_t index) {
      view.singles[participants[index]] = describe_single(participants[index], view.applies_gains);
    });
  }
}

void PairFilter::find_common_shed(const std::vector<ContingencyId>& participants) {
  const OutageModel& outages = table_.get_outages();
  std::vector<std::size_t> counts(table_.get_order().feeders.size());
  for (const ContingencyId id : participants) {
    for (const Rank rank : table_.get_singles()[id].shed.members.list_ranks()) {
      ++counts[rank];
    }
  }
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < counts.size(); ++rank) {
    if (double(counts[rank]) >= min_common_share * double(participants.size())) {
      ranks.push_back(rank);
    }
  }
  common_shed_.add_feeders(outages, table_.get_order(), ranks);
  Outage(outages, {}).compute_flows(common_shed_.effect, base_flows_);
  std::vector<ShedLoad> loads;
  table_.get_order().list_shed_loads(common_shed_.members, loads);
  base_added_margins_ = outages.get_exposure().compute_max_margin_changes(loads);
}

PairFilter::Single PairFilter::describe_single(ContingencyId contingency,
                                               bool applies_gains) const {
  const OutageModel& outages = table_.get_outages();
  const FlowVector& effect = table_.get_singles()[contingency].shed.effect;
  const Outage outage(outages, {contingency}, applies_gains);
  if (!outage.get_units().empty()) {
    return {};
  }
  Single single{.max_effect = outages.compute_max_effect(contingency)};
  outage.compute_flows(effect, single.flows);
  single.transfer_mw = outage.compute_transfers(effect)[0];
  std::vector<ShedLoad> loads;
  std::vector<ShedLoad> own_loads;
  single.own_members = table_.get_singles()[contingency].shed.members;
  table_.get_order().list_shed_loads(single.own_members, loads);
  single.can_superpose = common_shed_.members.count_shared(single.own_members) ==
                         common_shed_.members.count_shared(common_shed_.members);
  single.own_members.erase_all(common_shed_.members);
  table_.get_order().list_shed_loads(single.own_members, own_loads);
  const DriftExposure& exposure = outages.get_exposure();
  single.transfer_drift_mw = outages.compute_power_drift_mw(contingency, loads);
  single.added_margins =
      exposure.compute_max_margin_changes(own_loads) +
      single.transfer_drift_mw * outages.get_outage_columns().col(contingency).cwiseAbs();
  if (const float deficit_mw = outages.compute_deficit_mw({contingency}); deficit_mw > 0) {
    single.added_margins += deficit_mw * outages.get_capacity_effect().get_slope_magnitudes();
  }
  // A superposed flow is the mean of 2 * flow - base over the two singles.
  for (std::uint32_t row = 0; row < outages.get_monitored_count(); ++row) {
    const float max_margin =
        outages.get_base_margin(row) + base_added_margins_[row] + 2 * single.added_margins[row];
    if (std::abs(2 * single.flows[row] - base_flows_[row]) + max_margin >
        1 - max_independent_interaction) {
      single.exposed_flows.push_back({row, outage.compute_margin(row, loads)});
    }
  }
  return single;
}

bool PairFilter::has_disjoint_union_entry(const ContingencySet& pair) const {
  const auto& singles = views_.front().singles;
  return singles[pair[0]].can_superpose && singles[pair[1]].can_superpose &&
         !singles[pair[0]].own_members.intersects(singles[pair[1]].own_members) &&
         table_.compute_balance_depth(pair) == 0;
}

double PairFilter::compute_max_interaction(const View& view, const Outage& outage,
                                           const ContingencySet& pair) const {
  const OutageModel& outages = table_.get_outages();
  const Single& first = view.singles[pair[0]];
  const Single& second = view.singles[pair[1]];
  const auto effect = table_.get_singles()[pair[0]].shed.effect +
                      table_.get_singles()[pair[1]].shed.effect - common_shed_.effect;
  const Eigen::Vector2d max_effects(first.max_effect, second.max_effect);
  const Eigen::Vector2d changes_mw = outage.compute_transfers(effect).head<2>() -
                                     Eigen::Vector2d(first.transfer_mw, second.transfer_mw);
  const double max_interaction = max_effects.dot(changes_mw.cwiseAbs());
  // The change of the transfers is the inverse coupling times each single's effect on the other
  // element, and that effect drifts too.
  const Eigen::Vector2d drifts_mw(second.added_margins[outages.get_element_row(pair[0])],
                                  first.added_margins[outages.get_element_row(pair[1])]);
  return max_interaction +
         max_effects.dot(outage.get_inverse_coupling().topLeftCorner<2, 2>().cwiseAbs() *
                         drifts_mw);
}

bool PairFilter::is_secure_by_superposition(const View& view, const ContingencySet& pair) const {
  const OutageModel& outages = table_.get_outages();
  const Outage outage(outages, pair, view.applies_gains);
  if (outage.splits_grid()) {
    return false;
  }
  const double max_interaction = compute_max_interaction(view, outage, pair);
  const auto is_within_limits = [&](const Single& single, const Single& other) {
    return std::ranges::all_of(single.exposed_flows, [&](const ExposedFlow& exposed) {
      const std::uint32_t index = exposed.index;
      const float flow = single.flows[index] + other.flows[index] - base_flows_[index];
      const float margin = exposed.margin + other.added_margins[index];
      return std::abs(flow) + margin + max_interaction <= 1;
    });
  };
  const Single& first = view.singles[pair[0]];
  const Single& second = view.singles[pair[1]];
  return max_interaction <= max_independent_interaction && is_within_limits(first, second) &&
         is_within_limits(second, first);
}

bool PairFilter::is_independent(const ContingencySet& pair) const {
  return has_disjoint_union_entry(pair) && std::ranges::all_of(views_, [&](const View& view) {
           return is_secure_by_superposition(view, pair);
         });
}

}  // namespace ras
