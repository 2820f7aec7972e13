#include "arming/draft_table.hpp"

#include <bit>

#include "table/entry.hpp"

namespace ras {

DraftTable::DraftTable(const OutageModel& outages, const ShedOrder& order, CommonSection common,
                       std::vector<SingleEntry> singles)
    : outages_(outages),
      order_(order),
      common_(std::move(common)),
      singles_(std::move(singles)),
      relief_lists_(outages, order, singles_),
      pair_weights_(singles_.size()) {}

std::uint64_t DraftTable::get_level(const DraftConstraint& list, const CaseEntry& entry) const {
  const auto index = list_indices_.find(&list);
  return index == list_indices_.end() ? 0 : entry.levels[index->second];
}

void DraftTable::index_last_term(std::uint32_t constraint) {
  const Term& term = constraints_[constraint].terms.back().term;
  if (term.contingencies.size() == 2) {
    auto& weights = pair_weights_[term.contingencies[0]];
    const ContingencyId second = term.contingencies[1];
    weights.insert(std::ranges::upper_bound(weights, second, {}, &PairWeight::second),
                   {second, constraint, term.weight});
  }
}

void DraftTable::add_amendment(const Amendment& amendment) {
  for (const auto& [list, weight, level] : amendment.weights) {
    const auto [index, is_new] = list_indices_.try_emplace(list, constraints_.size());
    if (is_new) {
      constraints_.push_back(*list);
    }
    constraints_[index->second].terms.push_back({{amendment.contingencies, weight}, level});
    index_last_term(index->second);
  }
  if (!amendment.plan.ranks.empty()) {
    constraints_.push_back(make_explicit_entry(amendment.contingencies, amendment.plan.ranks,
                                               amendment.plan.binding_branches));
    index_last_term(constraints_.size() - 1);
  }
}

void DraftTable::compute_levels(const ContingencySet& contingencies, CaseEntry& entry) const {
  entry.levels.resize(constraints_.size());
  for (const std::uint32_t constraint : entry.active_constraints) {
    entry.levels[constraint] = 0;
  }
  entry.active_constraints.clear();
  for (std::size_t first = 0; first < contingencies.size(); ++first) {
    for (std::size_t second = first + 1; second < contingencies.size(); ++second) {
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
  compute_effect(contingencies, compute_members(contingencies, entry), entry.shed);
}

std::size_t DraftTable::compute_members(const ContingencySet& contingencies,
                                        CaseEntry& entry) const {
  const std::size_t balance_depth = order_.get_depth(
      compute_balance_level(common_, {contingencies.begin(), contingencies.end()}));
  auto& words = entry.shed.members.words;
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = RankSet::get_prefix_word(balance_depth, index);
    for (const ContingencyId contingency : contingencies) {
      words[index] |= singles_[contingency].shed.members.words[index];
    }
  }
  compute_levels(contingencies, entry);
  for (const std::uint32_t index : entry.active_constraints) {
    const DraftConstraint& constraint = constraints_[index];
    const std::uint64_t level = entry.levels[index];
    for (std::size_t depth = 0;
         depth < constraint.ranks.size() && constraint.thresholds[depth] < level; ++depth) {
      entry.shed.members.insert(constraint.ranks[depth]);
    }
  }
  return balance_depth;
}

/// Adds one checkpoint and each single entry's deviation from its own checkpoint. That counts
/// almost every feeder correctly, and the few others are then corrected one bus at a time.
void DraftTable::compute_effect(const ContingencySet& contingencies, std::size_t balance_depth,
                                Shed& shed) const {
  constexpr std::size_t interval = ShedOrder::checkpoint_interval;
  std::size_t checkpoint =
      std::min((balance_depth + interval / 2) / interval, order_.checkpoints.size() - 1);
  for (const ContingencyId contingency : contingencies) {
    checkpoint = std::max(checkpoint, singles_[contingency].checkpoint);
  }
  shed.effect = order_.checkpoints[checkpoint];
  for (const ContingencyId contingency : contingencies) {
    if (singles_[contingency].deviation_effect.size() > 0) {
      shed.effect += singles_[contingency].deviation_effect;
    }
  }

  EffectAccumulator accumulator(outages_, shed.effect);
  for (std::size_t index = 0; index < shed.members.words.size(); ++index) {
    if (shed.members.words[index] == 0 && index * RankSet::word_size >= checkpoint * interval) {
      continue;
    }
    // The correction of each of the 64 ranks, from -3 to 3, as three bit planes in two's
    // complement.
    std::array<std::uint64_t, 3> planes = {shed.members.words[index], 0, 0};
    const auto add_word = [&](std::uint64_t carry, std::uint64_t inversion) {
      for (std::uint64_t& plane : planes) {
        plane ^= carry;
        carry &= ~plane ^ inversion;
      }
    };
    add_word(RankSet::get_prefix_word(checkpoint * interval, index), ~std::uint64_t{0});
    for (const ContingencyId contingency : contingencies) {
      const SingleEntry& single = singles_[contingency];
      add_word(single.shed.members.words[index], ~std::uint64_t{0});
      add_word(RankSet::get_prefix_word(single.checkpoint * interval, index), 0);
    }
    for (std::uint64_t word = planes[0] | planes[1] | planes[2]; word != 0; word &= word - 1) {
      const int bit = std::countr_zero(word);
      const auto get_bit = [&](std::size_t plane) { return int((planes[plane] >> bit) & 1); };
      const int count = get_bit(0) + 2 * get_bit(1) - 4 * get_bit(2);
      const RankedFeeder& feeder = order_.feeders[index * RankSet::word_size + bit];
      accumulator.add_load(feeder.bus, float(count) * feeder.load_mw);
    }
  }
}

}  // namespace ras
