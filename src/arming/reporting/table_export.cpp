#include "arming/reporting/table_export.hpp"

#include <map>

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

/// The part of each zone that has any feeder, with no id.
using ZoneParts = std::map<ZoneId, Constraint>;

ZoneParts split_by_zone(const ShedOrder& order, const DraftConstraint& draft) {
  ZoneParts parts;
  auto part = parts.end();
  const std::size_t depth = draft.compute_max_depth();
  for (std::size_t index = 0; index < depth; ++index) {
    const RankedFeeder& feeder = order.feeders[draft.ranks[index]];
    if (part == parts.end() || part->first != feeder.zone) {
      part = parts.try_emplace(feeder.zone).first;
    }
    if (part->second.feeders.empty()) {
      part->second.terms = select_terms(draft.terms, draft.thresholds[index]);
    }
    part->second.feeders.push_back({feeder.feeder, draft.thresholds[index]});
  }
  return parts;
}

/// The order does not depend on the first use of a list, so consecutive tables differ less.
std::vector<const DraftConstraint*> sort_constraints(const DraftTable& draft) {
  std::vector<const DraftConstraint*> constraints;
  for (const DraftConstraint& constraint : draft.get_constraints()) {
    if (!constraint.terms.empty()) {
      constraints.push_back(&constraint);
    }
  }
  // Only explicit entries have the same key.
  std::ranges::stable_sort(constraints, {}, [](const DraftConstraint* constraint) {
    return std::tie(constraint->key, constraint->terms.front().term.contingencies);
  });
  return constraints;
}

}  // namespace

void export_table(const DraftTable& draft, std::size_t thread_count, ComputedTable& computed) {
  for (ZoneId zone = 0; zone < draft.get_common().zone_count; ++zone) {
    computed.table.zones.push_back({zone});
  }
  const ShedOrder& order = draft.get_order();
  for (Rank rank = 0; rank < order.available_count; ++rank) {
    const RankedFeeder& feeder = order.feeders[rank];
    computed.table.zones[feeder.zone].balance_feeders.push_back(
        {feeder.feeder, order.thresholds[rank]});
  }
  const std::vector<SingleEntry>& singles = draft.get_singles();
  const std::vector<const DraftConstraint*> drafts = sort_constraints(draft);
  std::vector<ZoneParts> parts(singles.size() + drafts.size());
  run_parallel_for(parts.size(), thread_count, [&](std::uint32_t index) {
    parts[index] = index < singles.size()
                       ? split_by_zone(order, make_explicit_entry(
                                                  {index}, singles[index].shed.members.list_ranks(),
                                                  singles[index].plan.binding_branches))
                       : split_by_zone(order, *drafts[index - singles.size()]);
  });
  for (std::size_t index = 0; index < parts.size(); ++index) {
    for (auto& [zone, constraint] : parts[index]) {
      constraint.id = computed.details.constraints.size();
      computed.table.zones[zone].constraints.push_back(std::move(constraint));
    }
    if (!parts[index].empty()) {
      computed.details.constraints.push_back({index < singles.size()
                                                  ? singles[index].plan.binding_branches
                                                  : drafts[index - singles.size()]->branches});
    }
  }
  run_parallel_for(computed.table.zones.size(), thread_count,
                   [&](ZoneId zone) { index_armed_feeders(computed.table.zones[zone]); });
}

}  // namespace ras
