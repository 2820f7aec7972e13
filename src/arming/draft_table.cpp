#include "arming/draft_table.hpp"

#include <bit>

#include "arming/parallel_for.hpp"
#include "table/entry.hpp"

namespace ras {

DraftTable::DraftTable(const OutageModel& outages, const ShedOrder& order, CommonSection common,
                       std::vector<SingleEntry> singles)
    : outages_(outages),
      order_(order),
      common_(std::move(common)),
      singles_(std::move(singles)),
      constraints_(2 * outages.get_monitored().size()),
      build_flags_(constraints_.size()),
      single_weights_(singles_.size()),
      pair_weights_(singles_.size()) {}

void DraftTable::add_branch_constraints(std::vector<ContingencyId> participants,
                                        std::size_t thread_count) {
  participants_ = std::move(participants);
  builder_.emplace(outages_, order_, singles_, participants_);
  run_parallel_for(outages_.get_monitored().size(), thread_count, [&](std::uint32_t row) {
    for (const float direction : {1.0F, -1.0F}) {
      if (builder_->needs_terms(row, direction)) {
        find_relief_list({.row = row, .direction = direction});
      }
    }
  });
  for (std::uint32_t constraint = 0; constraint < constraints_.size(); ++constraint) {
    for (const Term& term : constraints_[constraint].terms) {
      index_term(constraint, term);
    }
  }
}

std::uint32_t DraftTable::find_relief_list(const Loading& loading) const {
  const std::uint32_t index = 2 * loading.row + (loading.direction < 0 ? 1 : 0);
  std::call_once(build_flags_[index],
                 [&] { constraints_[index] = builder_->build(loading.row, loading.direction); });
  return index;
}

void DraftTable::index_term(std::uint32_t constraint, const Term& term) {
  const ConstraintWeight weight{constraint, term.weight};
  if (term.contingencies.size() == 1) {
    single_weights_[term.contingencies[0]].push_back(weight);
  } else if (term.contingencies.size() == 2) {
    auto& weights = pair_weights_[term.contingencies[0]];
    const ContingencyId second = term.contingencies[1];
    weights.insert(std::ranges::upper_bound(weights, second, {}, &PairWeight::second),
                   {second, weight});
  }
}

void DraftTable::add_amendment(const Amendment& amendment) {
  for (const auto [constraint, weight] : amendment.weights) {
    constraints_[constraint].terms.push_back({amendment.contingencies, weight});
    index_term(constraint, constraints_[constraint].terms.back());
  }
  if (!amendment.plan.ranks.empty()) {
    constraints_.push_back(make_explicit_entry(amendment.contingencies, amendment.plan.ranks,
                                               amendment.plan.binding_branches));
    index_term(constraints_.size() - 1, constraints_.back().terms.front());
  }
}

void DraftTable::compute_levels(const ContingencySet& contingencies, CaseEntry& entry) const {
  entry.levels.resize(constraints_.size());
  for (const std::uint32_t constraint : entry.active_constraints) {
    entry.levels[constraint] = 0;
  }
  entry.active_constraints.clear();
  const auto add_weight = [&](const ConstraintWeight& weight) {
    if (entry.levels[weight.constraint] == 0) {
      entry.active_constraints.push_back(weight.constraint);
    }
    entry.levels[weight.constraint] += weight.weight;
  };
  for (std::size_t first = 0; first < contingencies.size(); ++first) {
    std::ranges::for_each(single_weights_[contingencies[first]], add_weight);
    for (std::size_t second = first + 1; second < contingencies.size(); ++second) {
      for (const PairWeight& pair :
           std::ranges::equal_range(pair_weights_[contingencies[first]], contingencies[second], {},
                                    &PairWeight::second)) {
        add_weight(pair.weight);
      }
    }
  }
}

void DraftTable::compute_entry(const ContingencySet& contingencies, CaseEntry& entry) const {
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
  compute_effect(contingencies, balance_depth, entry.shed);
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
