#include "arming/analysis/shed_bounds.hpp"

#include <map>

#include "base/parallel_for.hpp"

namespace ras {

// The prefix is the one in which the members outweigh the other feeders most.
SingleBound bound_single(const ShedOrder& order, const RankSet& members, std::uint32_t loss) {
  const double total_mw = order.compute_load_mw(members);
  SingleBound bound{0, total_mw};
  double inside_mw = 0;
  double best_score_mw = 0;
  for (const Rank rank : members.list_ranks()) {
    if (rank >= order.thresholds.size() || order.thresholds[rank] >= loss) {
      break;
    }
    inside_mw += order.feeders[rank].load_mw;
    if (const double score_mw = 2 * inside_mw - order.cumulative_mw[rank + 1];
        score_mw > best_score_mw) {
      best_score_mw = score_mw;
      bound = {order.thresholds[rank] + 1, std::max(0.0, total_mw - inside_mw)};
    }
  }
  return bound;
}

namespace {

// The level is the sum of the active weights, so each term pays its weight's share of the load. Its
// charge is its weight times the largest ratio of load to level, from its own level up. That load
// leaves out the single entries of its members, which are shed whenever the term is active.
std::vector<double> compute_constraint_charges_mw(const DraftTable& table,
                                                  const DraftConstraint& constraint) {
  const ShedOrder& order = table.get_order();
  const std::span ranks = std::span(constraint.ranks).first(constraint.compute_max_depth());
  std::vector<double> loads_mw(ranks.size());
  std::vector<double> scales(ranks.size());
  for (std::size_t index = 0; index < ranks.size(); ++index) {
    loads_mw[index] = order.feeders[ranks[index]].load_mw;
    scales[index] = 1 / (constraint.thresholds[index] + 1.0);
  }
  // Many terms have the same level, and members whose entries have no feeder of the list.
  RankSet listed(order.feeders.size());
  std::ranges::for_each(ranks, [&](Rank rank) { listed.insert(rank); });
  std::map<std::uint64_t, double> disjoint_ratios;
  std::vector<const RankSet*> overlapping;
  const auto compute_max_ratio = [&](std::uint64_t level) {
    const double max_scale = 1 / double(level);
    double load_mw = 0;
    double max_ratio = 0;
    for (std::size_t index = 0; index < ranks.size(); ++index) {
      bool is_shed = false;
      for (const RankSet* const members : overlapping) {
        is_shed |= members->contains(ranks[index]);
      }
      load_mw += is_shed ? 0 : loads_mw[index];
      max_ratio = std::max(max_ratio, load_mw * std::min(max_scale, scales[index]));
    }
    return max_ratio;
  };
  std::vector<double> charges_mw;
  charges_mw.reserve(constraint.terms.size());
  for (const DraftTerm& draft : constraint.terms) {
    overlapping.clear();
    for (const ContingencyId id : draft.term.contingencies) {
      if (const RankSet& members = table.get_singles()[id].shed.members;
          listed.intersects(members)) {
        overlapping.push_back(&members);
      }
    }
    if (overlapping.empty() && !disjoint_ratios.contains(draft.level)) {
      disjoint_ratios[draft.level] = compute_max_ratio(draft.level);
    }
    charges_mw.push_back(draft.term.weight * (overlapping.empty()
                                                  ? disjoint_ratios[draft.level]
                                                  : compute_max_ratio(draft.level)));
  }
  return charges_mw;
}

}  // namespace

TermCharges compute_term_charges_mw(const DraftTable& table, std::size_t thread_count) {
  TermCharges charges_mw(table.get_constraints().size());
  run_parallel_for(charges_mw.size(), thread_count, [&](std::size_t index) {
    charges_mw[index] = compute_constraint_charges_mw(table, table.get_constraints()[index]);
  });
  return charges_mw;
}

}  // namespace ras
