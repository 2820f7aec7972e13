// A substation holds only its own zone's terms, so the common section must bound the load of all of
// them. If there are many triples, only the largest are listed. Each of the others is charged to
// one of its pairs, whether or not the third member occurs.

#include "arming/planning/storm_budget.hpp"

#include <bit>
#include <ranges>
#include <utility>

#include "arming/analysis/shed_bounds.hpp"
#include "arming/network/pair_set.hpp"
#include "arming/planning/surplus_margins.hpp"
#include "base/parallel_for.hpp"

namespace ras {
namespace {

/// A weight is rounded to this many significant bits, which compresses better.
constexpr int weight_bit_count = 4;
/// Weighed in journal/storm-budget.md.
constexpr std::ptrdiff_t min_listed_triple_count = 7000;
constexpr int listed_triples_per_contingency = 4;
constexpr std::size_t listed_overlaps_per_contingency = 6;
/// A term keeps its previous weight while that is a bound, and at most this multiple of the least.
constexpr double max_kept_weight_ratio = 1.15;

std::uint32_t get_rounding_step(std::uint32_t weight) {
  return std::max(1U, std::bit_floor(weight) >> (weight_bit_count - 1));
}

/// The largest size up to which no set exceeds the limits.
std::uint32_t count_assured_events(const ExcessBound& bound, const ExcessProof& proof,
                                   std::size_t thread_count) {
  if (const std::uint32_t size = find_max_proved_size(bound, thread_count, proof);
      size < ContingencySet::max_size) {
    return size;
  }
  const bool has_excessive_triple =
      std::ranges::any_of(bound.get_table().get_amended_triples(), [&](const auto& triple) {
        return triple.second > bound.get_limits().compute_max_shed_mw(triple.first);
      });
  return ContingencySet::max_size - (has_excessive_triple ? 1 : 0);
}

/// The feeders that the entries of most contingencies start with, which are charged only once.
RankSet find_shared_feeders(const DraftTable& table) {
  std::vector<std::size_t> counts(table.get_order().feeders.size());
  RankSet shared(counts.size());
  for (const SingleEntry& single : table.get_singles()) {
    for (const Rank rank : single.shed.members.list_ranks()) {
      if (!std::ranges::binary_search(single.plan.ranks, rank) &&
          2 * ++counts[rank] > table.get_singles().size()) {
        shared.insert(rank);
      }
    }
  }
  return shared;
}

/// Sorts the terms, and merges those of one set.
void merge_terms(std::vector<Term>& terms) {
  std::ranges::stable_sort(terms, {}, [](const Term& term) {
    const ContingencySet& set = term.contingencies;
    return std::pair(set.size() << 32 | set[0], std::uint64_t{set[1]} << 32 | set[2]);
  });
  std::size_t count = 0;
  for (const Term& term : terms) {
    if (count > 0 && terms[count - 1].contingencies == term.contingencies) {
      terms[count - 1].weight += term.weight;
    } else {
      terms[count++] = term;
    }
  }
  terms.resize(count);
}

/// The part of the budget that goes with the units of each pair, as ContingencyRule::relief has for
/// a single.
std::vector<Term> list_pair_unit_terms(const DraftTable& table, const ShedLimits& limits) {
  const CommonSection& common = table.get_common();
  std::vector<Term> terms;
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    for (const auto& [partner, units] : common.contingencies[id].pair_units) {
      const double response_mw =
          limits.unit_trips->sum_output_mw(units) - limits.compute_allowance_mw(units);
      terms.push_back({{id, partner}, table.get_order().round_up_to_units(response_mw)});
    }
  }
  return terms;
}

/// A small triple goes to the pair that occurs in the most sets, so that few pairs are listed.
std::vector<Term> list_storm_terms(const DraftTable& table, const ShedLimits& limits,
                                   const TermCharges& all_charges_mw) {
  std::vector<Term> terms = list_pair_unit_terms(table, limits);
  for (std::size_t id = 0; id < all_charges_mw.size(); ++id) {
    const DraftConstraint& constraint = table.get_constraints()[id];
    const std::vector<double>& charges_mw = all_charges_mw[id];
    for (std::size_t index = 0; index < charges_mw.size(); ++index) {
      terms.push_back({constraint.terms[index].term.contingencies,
                       table.get_order().round_up_to_units(charges_mw[index])});
    }
  }
  merge_terms(terms);
  const auto count = std::ssize(table.get_singles());
  Eigen::ArrayXXi set_counts = Eigen::ArrayXXi::Zero(count, count);
  std::vector<Term*> triples;
  for (Term& term : terms) {
    for (const ContingencySet& pair : list_pairs(term.contingencies)) {
      ++set_counts(pair[1], pair[0]);
    }
    if (term.contingencies.size() == ContingencySet::max_size) {
      triples.push_back(&term);
    }
  }
  std::ranges::stable_sort(triples, std::greater{}, &Term::weight);
  const std::ptrdiff_t listed_count =
      std::max(min_listed_triple_count, listed_triples_per_contingency * count);
  for (Term* triple : triples | std::views::drop(listed_count)) {
    triple->contingencies =
        std::ranges::max(list_pairs(triple->contingencies), {},
                         [&](const ContingencySet& pair) { return set_counts(pair[1], pair[0]); });
  }
  merge_terms(terms);
  return terms;
}

/// Both lists are in ascending order.
void round_up_weights(std::span<const Term> previous_terms, std::vector<Term>& terms) {
  auto previous = previous_terms.begin();
  for (Term& term : terms) {
    while (previous != previous_terms.end() && previous->contingencies < term.contingencies) {
      ++previous;
    }
    const bool is_kept = previous != previous_terms.end() &&
                         previous->contingencies == term.contingencies &&
                         previous->weight >= term.weight &&
                         previous->weight <= 1 + max_kept_weight_ratio * term.weight;
    const std::uint32_t step = get_rounding_step(term.weight);
    term.weight = is_kept ? previous->weight : (term.weight + step - 1) / step * step;
  }
}

/// relief_ranks has, by contingency, the feeders that its relief counts.
std::vector<Term> list_overlaps(const ShedOrder& order,
                                const std::vector<std::vector<Rank>>& relief_ranks) {
  std::vector<Term> overlaps;
  // By rank: the higher IDs that count the feeder.
  std::vector<std::vector<ContingencyId>> users(order.feeders.size());
  std::vector<double> overlaps_mw(relief_ranks.size());
  for (auto first = static_cast<ContingencyId>(relief_ranks.size()); first-- > 0;) {
    for (const Rank rank : relief_ranks[first]) {
      for (const ContingencyId second : users[rank]) {
        overlaps_mw[second] += order.feeders[rank].load_mw;
      }
      users[rank].push_back(first);
    }
    std::vector<Term> pairs;
    for (ContingencyId second = first + 1; second < overlaps_mw.size(); ++second) {
      if (const std::uint32_t weight =
              order.round_down_to_units(std::exchange(overlaps_mw[second], 0));
          weight > 0) {
        pairs.push_back({{first, second}, weight - weight % get_rounding_step(weight)});
      }
    }
    std::ranges::stable_sort(pairs, std::greater{}, &Term::weight);
    std::ranges::copy(pairs | std::views::take(listed_overlaps_per_contingency),
                      std::back_inserter(overlaps));
  }
  std::ranges::sort(overlaps);
  return overlaps;
}

/// Fills the rules, shared_relief and the overlaps.
void bound_singles(const DraftTable& table, const ShedLimits& limits, CommonSection& common) {
  const ShedOrder& order = table.get_order();
  const RankSet shared = find_shared_feeders(table);
  std::vector<std::vector<Rank>> relief_ranks;
  for (ContingencyId id = 0; id < common.contingencies.size(); ++id) {
    ContingencyRule& rule = common.contingencies[id];
    RankSet own = table.get_singles()[id].shed.members;
    own.erase_all(shared);
    const SingleBound bound = bound_single(order, own, rule.loss);
    rule.depth = bound.depth;
    // The rule subtracts the supply of the units itself, because lines share them.
    double unit_response_mw = -limits.compute_unit_allowance_mw({id});
    for (const std::uint32_t index : rule.units) {
      unit_response_mw += order.unit_mw * common.units[index].supply;
    }
    rule.relief = order.round_up_to_units(bound.relief_mw + order.unit_mw * rule.supply -
                                          limits.allowances_mw[id] + unit_response_mw);
    rule.response_permille =
        static_cast<std::uint32_t>(std::ceil(1000 * limits.response_shares[id]));
    std::erase_if(relief_ranks.emplace_back(own.list_ranks()),
                  [depth = order.get_depth(bound.depth)](Rank rank) { return rank < depth; });
  }
  common.storm.shared_relief =
      order.round_up_to_units(order.compute_load_mw(shared) + order.max_overshoot_mw);
  common.storm.overlaps = list_overlaps(order, relief_ranks);
}

}  // namespace

void add_storm_budget(const DraftTable& table, const ShedLimits& limits, double safe_surplus_mw,
                      ExcessProof proof, const ComputeOptions& options, CommonSection& common) {
  ShedLimits present_limits = limits;
  present_limits.surplus_mw = safe_surplus_mw;
  StormBudget& storm =
      common.storm = {.assured_count = proof.max_size,
                      .budget = table.get_order().round_down_to_units(safe_surplus_mw)};
  const TermCharges charges_mw = compute_term_charges_mw(table, options.thread_count);
  const auto add_terms = [&] {
    storm.terms = list_storm_terms(table, present_limits, charges_mw);
    const bool has_previous =
        options.kept_plan != nullptr && !is_fully_reviewed(common.contingencies.size());
    round_up_weights(has_previous ? options.kept_plan->storm_terms : std::span<const Term>{},
                     storm.terms);
    if (options.next_plan != nullptr) {
      options.next_plan->storm_terms = storm.terms;
    }
  };
  const auto prove_small_sets = [&] {
    const bool is_quiet = safe_surplus_mw >= limits.surplus_mw;
    const bool has_margins =
        options.format_level >= FormatLevel::level_2 && options.includes_combinations;
    if (is_quiet && !has_margins) {
      return;
    }
    if (!proof.has_pairs || safe_surplus_mw != limits.surplus_mw) {
      proof.bound = std::make_shared<ExcessBound>(table, present_limits, options.thread_count);
      proof.bound->add_pairs(charges_mw);
    }
    const ExcessBound& bound = *proof.bound;
    if (!is_quiet) {
      storm.assured_count = count_assured_events(bound, proof, options.thread_count);
    }
    if (options.overdue_token.stop_requested()) {
      proof.remaining_work_count = 0;
    }
    if (has_margins) {
      storm.margins = compute_surplus_margins(bound, proof, options.thread_count);
    }
  };
  run_concurrently(options.thread_count,
                   {add_terms, prove_small_sets, [&] { bound_singles(table, limits, common); }});
}

}  // namespace ras
