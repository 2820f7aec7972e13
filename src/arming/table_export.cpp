#include "arming/table_export.hpp"

#include <numeric>

namespace ras {
namespace {

/// A relief list reaches as deep as this many of its contingencies need together.
constexpr std::size_t list_contingency_count = 4;

/// An upper bound on the level that any three contingencies reach, or more for a cascade.
std::uint64_t compute_max_level(const std::vector<Term>& terms) {
  std::array<std::vector<std::uint64_t>, ContingencySet::max_size> weights;
  for (const Term& term : terms) {
    weights[term.contingencies.size() - 1].push_back(term.weight);
  }
  const std::array<std::size_t, ContingencySet::max_size> counts = {list_contingency_count, 3, 1};
  std::uint64_t level = 0;
  for (std::size_t index = 0; index < weights.size(); ++index) {
    std::ranges::sort(weights[index], std::greater{});
    weights[index].resize(counts[index]);
    level = std::accumulate(weights[index].begin(), weights[index].end(), level);
  }
  return level;
}

void add_constraint(const ShedOrder& order, const DraftConstraint& draft, ComputedTable& computed) {
  const std::size_t depth = draft.get_depth(compute_max_level(draft.terms));
  if (depth == 0) {
    return;
  }
  const auto id = static_cast<std::uint32_t>(computed.details.constraints.size());
  computed.details.constraints.push_back({draft.branches});
  std::vector<Term> terms = draft.terms;
  std::ranges::sort(terms);
  for (std::size_t index = 0; index < depth; ++index) {
    const RankedFeeder& feeder = order.feeders[draft.ranks[index]];
    auto& constraints = computed.table.zones[feeder.zone].constraints;
    if (constraints.empty() || constraints.back().id != id) {
      constraints.push_back({id, terms});
    }
    constraints.back().feeders.push_back({feeder.feeder, draft.thresholds[index]});
  }
}

}  // namespace

void export_table(const DraftTable& draft, ComputedTable& computed) {
  computed.table.common = draft.get_common();
  for (ZoneId zone = 0; zone < draft.get_common().zone_count; ++zone) {
    computed.table.zones.push_back({zone});
  }
  const ShedOrder& order = draft.get_order();
  for (Rank rank = 0; rank < order.available_count; ++rank) {
    const RankedFeeder& feeder = order.feeders[rank];
    computed.table.zones[feeder.zone].balance_feeders.push_back(
        {feeder.feeder, order.thresholds[rank]});
  }
  for (ContingencyId contingency = 0; contingency < draft.get_singles().size(); ++contingency) {
    const SingleEntry& single = draft.get_singles()[contingency];
    add_constraint(order,
                   make_explicit_entry({contingency}, single.shed.members.list_ranks(),
                                       single.plan.binding_branches),
                   computed);
  }
  for (const DraftConstraint& constraint : draft.get_constraints()) {
    add_constraint(order, constraint, computed);
  }
  std::ranges::for_each(computed.table.zones, index_armed_feeders);
}

}  // namespace ras
