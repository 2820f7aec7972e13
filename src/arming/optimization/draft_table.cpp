#include "arming/optimization/draft_table.hpp"

#include <utility>

#include "arming/network/pair_set.hpp"
#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"
#include "scheme/table/unit_rule.hpp"

namespace ras {
namespace {

/// Inserts the feeders that level selects and lower_level does not.
void insert_list_members(const DraftConstraint& list, std::uint64_t lower_level,
                         std::uint64_t level, RankSet& members) {
  for (std::size_t depth = lower_level == 0 ? 0 : list.get_depth(lower_level);
       depth < list.ranks.size() && list.thresholds[depth] < level; ++depth) {
    members.insert(list.ranks[depth]);
  }
}

std::uint64_t compute_max_loss(const CommonSection& common, const ContingencyRule& rule) {
  return rule.units.empty() ? rule.loss
                            : std::max(sum_unit_losses(common, rule), sum_reserves(rule));
}

}  // namespace

DraftTable::DraftTable(const OutageModel& outages, const ShedOrder& order, CommonSection common)
    : outages_(outages),
      order_(order),
      common_(std::move(common)),
      singles_(common_.contingencies.size()),
      max_losses_(singles_.size()),
      max_pair_losses_(singles_.size()),
      relief_lists_(outages, order, singles_),
      pair_weights_(singles_.size()) {
  std::ranges::transform(
      common_.contingencies, max_losses_.begin(),
      [&](const ContingencyRule& rule) { return compute_max_loss(common_, rule); });
}

std::uint64_t DraftTable::get_level(const DraftConstraint& list, const CaseEntry& entry) const {
  const auto index = list_indices_.find(&list);
  return index == list_indices_.end() ? 0 : entry.levels[index->second];
}

std::uint64_t DraftTable::compute_loss(const ContingencySet& contingencies) const {
  std::uint64_t loss = 0;
  for (const ContingencyId id : contingencies) {
    loss += common_.contingencies[id].loss;
  }
  if (common_.units.empty()) {
    return loss;
  }
  const auto visit_events = [&](const auto& visit) { std::ranges::for_each(contingencies, visit); };
  return loss + UnitSelection(common_, visit_events).compute_added_loss();
}

void DraftTable::set_single(ContingencyId id, ContingencyRule rule, SingleEntry single) {
  max_losses_[id] = compute_max_loss(common_, rule);
  common_.contingencies[id] = std::move(rule);
  singles_[id] = std::move(single);
}

void DraftTable::set_pair_units(ContingencyId first, const std::vector<PairUnits>& pairs) {
  common_.contingencies[first].pair_units = pairs;
  std::uint64_t largest = 0;
  for (const PairUnits& pair : pairs) {
    largest = std::max(largest, sum_unit_losses(common_, pair.units));
  }
  // A triple has two pairs with one member.
  max_pair_losses_[first] = std::min<std::size_t>(pairs.size(), 2) * largest;
}

double DraftTable::get_amended_load_mw(const ContingencySet& pair) const {
  return amended_pair_loads_mw_.size() == 0 ? 0 : amended_pair_loads_mw_(pair[1], pair[0]);
}

bool DraftTable::remove_amendment(const ContingencySet& pair) {
  auto& weights = pair_weights_[pair[0]];
  const auto own = std::ranges::equal_range(weights, pair[1], {}, &PairWeight::second);
  for (const PairWeight& weight : own) {
    std::erase_if(constraints_[weight.constraint].terms,
                  [&](const DraftTerm& draft) { return draft.term.contingencies == pair; });
  }
  weights.erase(own.begin(), own.end());
  return get_amended_load_mw(pair) > 0 &&
         std::exchange(amended_pair_loads_mw_(pair[1], pair[0]), 0) > 0;
}

std::vector<DraftTable::NewTerm> DraftTable::add_constraints(
    std::span<const Amendment> amendments) {
  // Other threads have allocated the weights, so each would miss the cache.
  constexpr std::size_t prefetch_distance = 8;
  std::vector<NewTerm> terms;
  terms.reserve(amendments.size() * 5 / 4);
  auto count = static_cast<std::uint32_t>(constraints_.size());
  for (std::size_t index = 0; index < amendments.size(); ++index) {
    __builtin_prefetch(
        amendments[std::min(index + prefetch_distance, amendments.size() - 1)].weights.data());
    const Amendment& amendment = amendments[index];
    for (const auto& [list, weight, level] : amendment.weights) {
      const auto [item, is_new] = list_indices_.try_emplace(list, count);
      count += is_new ? 1 : 0;
      terms.push_back({{{amendment.contingencies, weight}, level}, item->second, list});
    }
    if (!amendment.plan.ranks.empty()) {
      terms.push_back({{{amendment.contingencies, 1}, 1}, count++, nullptr, &amendment.plan});
    }
  }
  constraints_.resize(count);
  return terms;
}

void DraftTable::add_term(const NewTerm& term) {
  DraftConstraint& constraint = constraints_[term.constraint];
  if (term.plan != nullptr) {
    constraint = make_explicit_entry(term.draft.term.contingencies, term.plan->ranks,
                                     term.plan->binding_branches);
    return;
  }
  if (constraint.ranks.empty() && constraint.terms.empty()) {
    constraint = *term.list;
  }
  constraint.terms.push_back(term.draft);
}

void DraftTable::store_amended_loads(std::span<const Amendment> amendments) {
  if (amended_pair_loads_mw_.size() == 0 && !amendments.empty()) {
    amended_pair_loads_mw_.setZero(std::ssize(singles_), std::ssize(singles_));
  }
  for (const Amendment& amendment : amendments) {
    if (const ContingencySet& set = amendment.contingencies; set.size() == 2) {
      amended_pair_loads_mw_(set[1], set[0]) = amendment.load_mw;
    } else {
      amended_triples_.emplace_back(set, amendment.load_mw);
    }
  }
}

void DraftTable::add_amendments(std::span<const Amendment> amendments, std::size_t thread_count) {
  constexpr std::size_t min_part_size = 500;
  const std::size_t part_count = std::min(thread_count, 1 + amendments.size() / min_part_size);
  const auto add_terms = [&] {
    const std::vector<NewTerm> terms = add_constraints(amendments);
    // Each part has its own constraints and its own first members, and adds to them in order.
    run_parallel_for(part_count, part_count, [&](std::size_t part) {
      const auto is_own = [&](std::uint32_t index) {
        return index / 16 % std::uint32_t(part_count) == part;
      };
      for (const NewTerm& term : terms) {
        if (is_own(term.constraint)) {
          add_term(term);
        }
        if (const auto& [set, weight] = term.draft.term; set.size() == 2 && is_own(set[0])) {
          auto& list = pair_weights_[set[0]];
          list.insert(std::ranges::upper_bound(list, set[1], {}, &PairWeight::second),
                      {set[1], term.constraint, weight});
        }
      }
    });
  };
  run_concurrently(part_count, {add_terms, [&] { store_amended_loads(amendments); }});
}

void DraftTable::compute_levels(const ContingencySet& contingencies, CaseEntry& entry) const {
  entry.levels.resize(constraints_.size());
  for (const std::uint32_t constraint : entry.active_constraints) {
    entry.levels[constraint] = 0;
  }
  entry.active_constraints.clear();
  for (std::size_t first = 0; first < contingencies.size(); ++first) {
    for (std::size_t second = first + 1; second < contingencies.size(); ++second) {
      // A term counts once, whatever the repeats.
      if ((first > 0 && contingencies[first] == contingencies[first - 1]) ||
          contingencies[second] == contingencies[second - 1]) {
        continue;
      }
      for (const PairWeight& pair :
           std::ranges::equal_range(pair_weights_[contingencies[first]], contingencies[second], {},
                                    &PairWeight::second)) {
        if (entry.levels[pair.constraint] == 0) {
          entry.active_constraints.push_back(pair.constraint);
        }
        entry.levels[pair.constraint] += pair.weight;
      }
    }
  }
}

void DraftTable::compute_entry(const ContingencySet& contingencies, CaseEntry& entry) const {
  compute_members(contingencies, entry);
  compute_effect(contingencies, entry);
}

void DraftTable::compute_unamended_entry(const ContingencySet& contingencies,
                                         CaseEntry& entry) const {
  entry.shed.members.clear();
  insert_unamended_members(contingencies, entry.shed.members);
  compute_effect(contingencies, entry);
}

void DraftTable::compute_effect(const ContingencySet& contingencies, CaseEntry& entry) const {
  std::array<ScaledVector, ContingencySet::max_size> effects;
  std::ranges::transform(contingencies, effects.begin(), [&](ContingencyId id) {
    return ScaledVector{1, singles_[id].shed.effect.data()};
  });
  entry.shed.effect.setZero();
  add_scaled_vectors({effects.data(), contingencies.size()}, entry.shed.effect);
  std::vector<BusInjection> corrections;
  list_corrections(contingencies, entry.shed.members, corrections);
  outages_.get_sensitivities().add_recurring_effect(corrections, entry.shed.effect);
}

void DraftTable::list_corrections(const ContingencySet& contingencies, const RankSet& members,
                                  std::vector<BusInjection>& corrections) const {
  corrections.clear();
  members.visit_words([&](std::size_t index, std::uint64_t word) {
    std::uint64_t counted = 0;
    std::uint64_t twice = 0;
    std::uint64_t thrice = 0;
    for (const ContingencyId contingency : contingencies) {
      const std::uint64_t single = singles_[contingency].shed.members.get_word(index);
      thrice |= twice & single;
      twice |= counted & single;
      counted |= single;
    }
    const std::uint64_t breaks = (twice ^ twice << 1) | (thrice ^ thrice << 1);
    order_.visit_bus_runs(index, (word & ~counted) | twice, breaks, [&](Rank rank, double load_mw) {
      const std::size_t bit = rank % RankSet::word_size;
      const std::uint64_t count = (counted >> bit & 1) + (twice >> bit & 1) + (thrice >> bit & 1);
      if (const BusIndex bus = order_.feeders[rank].bus;
          corrections.empty() || corrections.back().bus != bus) {
        corrections.push_back({bus, 0});
      }
      corrections.back().power_mw += (1 - double(count)) * load_mw;
    });
  });
}

std::size_t DraftTable::compute_balance_depth(const ContingencySet& contingencies) const {
  std::uint64_t max_loss = 0;
  for (const ContingencyId id : contingencies) {
    max_loss += max_losses_[id] + max_pair_losses_[id];
  }
  return max_loss <= common_.balance_headroom
             ? 0
             : order_.get_depth(
                   compute_balance_level(common_, {contingencies.begin(), contingencies.end()}));
}

void DraftTable::insert_balance_members(const ContingencySet& contingencies,
                                        RankSet& members) const {
  members.insert_prefix(compute_balance_depth(contingencies));
}

void DraftTable::insert_unamended_members(const ContingencySet& contingencies,
                                          RankSet& members) const {
  insert_balance_members(contingencies, members);
  insert_single_members(contingencies, members);
}

void DraftTable::insert_single_members(const ContingencySet& contingencies,
                                       RankSet& members) const {
  for (const ContingencyId contingency : contingencies) {
    members.insert_all(singles_[contingency].shed.members);
  }
}

void DraftTable::compute_members(const ContingencySet& contingencies, CaseEntry& entry) const {
  RankSet& members = entry.shed.members;
  members.clear();
  insert_unamended_members(contingencies, members);
  compute_levels(contingencies, entry);
  for (const std::uint32_t index : entry.active_constraints) {
    insert_list_members(constraints_[index], 0, entry.levels[index], members);
  }
}

double DraftTable::compute_unamended_load_mw(const ContingencySet& contingencies) const {
  RankSet members(order_.feeders.size());
  insert_unamended_members(contingencies, members);
  return order_.compute_load_mw(members);
}

double DraftTable::compute_deficit_mw(const ContingencySet& contingencies) const {
  return order_.unit_mw *
         std::max(0.0, double(compute_loss(contingencies)) - common_.balance_headroom);
}

double DraftTable::compute_min_load_mw(const ContingencySet& triple) const {
  double min_load_mw = 0;
  const double triple_deficit_mw = compute_deficit_mw(triple);
  std::optional<double> unamended_mw;
  for (const ContingencySet& pair : list_pairs(triple)) {
    if (triple_deficit_mw == 0 || get_amended_load_mw(pair) == 0) {
      continue;
    }
    if (const double deficit_mw = triple_deficit_mw - compute_deficit_mw(pair); deficit_mw > 0) {
      unamended_mw = unamended_mw ? *unamended_mw : compute_unamended_load_mw(triple);
      const double added_mw = *unamended_mw - compute_unamended_load_mw(pair);
      min_load_mw =
          std::max(min_load_mw, get_amended_load_mw(pair) + std::min(deficit_mw, added_mw));
    }
  }
  return min_load_mw;
}

void DraftTable::compute_added_members(const ContingencySet& triple, ContingencyId third,
                                       const CaseEntry& pair_entry, CaseEntry& entry) const {
  RankSet& members = entry.shed.members;
  members.clear();
  if (const ContingencyRule& rule = common_.contingencies[third];
      rule.loss > 0 || !rule.credits.empty() || !rule.units.empty()) {
    insert_balance_members(triple, members);
  }
  members.insert_all(singles_[third].shed.members);
  insert_added_terms(triple, pair_entry, entry);
  members.erase_all(pair_entry.shed.members);
}

void DraftTable::insert_added_terms(const ContingencySet& triple, const CaseEntry& pair_entry,
                                    CaseEntry& entry) const {
  compute_levels(triple, entry);
  for (const std::uint32_t index : entry.active_constraints) {
    if (entry.levels[index] > pair_entry.levels[index]) {
      insert_list_members(constraints_[index], pair_entry.levels[index], entry.levels[index],
                          entry.shed.members);
    }
  }
}

}  // namespace ras
