#include "arming/pair_filter.hpp"

#include "arming/parallel_for.hpp"
#include "table/entry.hpp"

namespace ras {
namespace {

/// A pair with a larger bound on its interaction gets a full power flow. As a fraction of a limit.
constexpr float max_independent_interaction = 0.01F;

}  // namespace

PairFilter::PairFilter(const DraftTable& table, const std::vector<ContingencyId>& participants,
                       std::size_t thread_count)
    : table_(table), views_{{true}} {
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

PairFilter::Single PairFilter::describe_single(ContingencyId contingency,
                                               bool applies_gains) const {
  const OutageModel& outages = table_.get_outages();
  const FlowVector& effect = table_.get_singles()[contingency].shed.effect;
  const Outage outage(outages, {contingency}, applies_gains);
  Single single{.max_effect = outages.compute_max_effect(contingency)};
  outage.compute_flows(effect, single.flows);
  for (std::uint32_t level = 0; level < outages.get_levels().size(); ++level) {
    single.transfers_mw.push_back(outage.compute_transfers(level, effect)[0]);
  }
  // A superposed flow is the mean of 2 * flow - base over the two singles.
  const FlowVector& base = outages.get_base_flows();
  for (std::uint32_t index = 0; index < base.size(); ++index) {
    if (std::abs(2 * single.flows[index] - base[index]) > 1 - max_independent_interaction) {
      single.exposed_flows.push_back(index);
    }
  }
  return single;
}

bool PairFilter::has_disjoint_union_entry(const ContingencySet& pair) const {
  const auto& singles = table_.get_singles();
  return !singles[pair[0]].shed.members.intersects(singles[pair[1]].shed.members) &&
         compute_balance_level(table_.get_common(), {pair.begin(), pair.end()}) == 0;
}

bool PairFilter::is_secure_by_superposition(const View& view, const ContingencySet& pair) const {
  const OutageModel& outages = table_.get_outages();
  const Outage outage(outages, pair, view.applies_gains);
  if (outage.splits_grid()) {
    return false;
  }
  const Single& first = view.singles[pair[0]];
  const Single& second = view.singles[pair[1]];
  const auto effect =
      table_.get_singles()[pair[0]].shed.effect + table_.get_singles()[pair[1]].shed.effect;
  double max_interaction = 0;
  for (std::uint32_t level = 0; level < outages.get_levels().size(); ++level) {
    const Eigen::Vector3d transfers_mw = outage.compute_transfers(level, effect);
    max_interaction =
        std::max(max_interaction,
                 std::abs(transfers_mw[0] - first.transfers_mw[level]) * first.max_effect +
                     std::abs(transfers_mw[1] - second.transfers_mw[level]) * second.max_effect);
  }
  const auto is_within_limit = [&](std::uint32_t index) {
    const float flow = first.flows[index] + second.flows[index] - outages.get_base_flows()[index];
    return std::abs(flow) + max_interaction <= 1;
  };
  return max_interaction <= max_independent_interaction &&
         std::ranges::all_of(first.exposed_flows, is_within_limit) &&
         std::ranges::all_of(second.exposed_flows, is_within_limit);
}

bool PairFilter::is_independent(const ContingencySet& pair) const {
  return has_disjoint_union_entry(pair) && std::ranges::all_of(views_, [&](const View& view) {
           return is_secure_by_superposition(view, pair);
         });
}

}  // namespace ras
