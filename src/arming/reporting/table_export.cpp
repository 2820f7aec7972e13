#include "arming/reporting/table_export.hpp"

#include "base/parallel_for.hpp"

namespace ras {
namespace {

/// A zone whose feeders start at first_threshold needs no term of a triple that stops short of it.
std::vector<Term> select_terms(const std::vector<DraftTerm>& terms, std::uint32_t first_threshold) {
  std::vector<Term> selected;
  for (const auto& [term, level] : terms) {
    if (term.contingencies.size() < ContingencySet::max_size || level > first_threshold) {
      selected.push_back(term);
    }
  }
  std::ranges::sort(selected);
  return selected;
}

void add_constraint(const ShedOrder& order, const DraftConstraint& draft, ComputedTable& computed) {
  const std::size_t depth = draft.compute_max_depth();
  if (depth == 0) {
    return;
  }
  const auto id = static_cast<std::uint32_t>(computed.details.constraints.size());
  computed.details.constraints.push_back({draft.branches});
  for (std::size_t index = 0; index < depth; ++index) {
    const RankedFeeder& feeder = order.feeders[draft.ranks[index]];
    auto& constraints = computed.table.zones[feeder.zone].constraints;
    if (constraints.empty() || constraints.back().id != id) {
      constraints.push_back({id, select_terms(draft.terms, draft.thresholds[index])});
    }
    constraints.back().feeders.push_back({feeder.feeder, draft.thresholds[index]});
  }
}

}  // namespace

void export_table(const DraftTable& draft, std::size_t thread_count, ComputedTable& computed) {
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
  run_parallel_for(computed.table.zones.size(), thread_count,
                   [&](ZoneId zone) { index_armed_feeders(computed.table.zones[zone]); });
}

}  // namespace ras
