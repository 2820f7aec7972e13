#include "arming/analysis/shed_envelope.hpp"

#include <numeric>
#include <utility>

#include "scheme/table/entry.hpp"

namespace ras {

ShedEnvelope::ShedEnvelope(const DraftTable& table, const std::vector<ContingencyId>& participants)
    : part_count_(table.get_singles().size()),
      entry_sizes_(part_count_),
      partners_(table.get_singles().size()) {
  CaseEntry entry = table.make_case_entry();
  for (const ContingencyId id : participants) {
    table.compute_members({id}, entry);
    const std::vector<Rank> ranks = entry.shed.members.list_ranks();
    entry_sizes_[id] = {table.get_max_loss(id), ranks.size()};
    add_list(table.get_order(), ranks, {{ranks.size(), id}});
  }
  add_balance_list(table, participants);
  for (const DraftConstraint& constraint : table.get_constraints()) {
    add_constraint(table.get_order(), constraint);
  }
}

std::optional<ShedEnvelope::Partner> ShedEnvelope::find_partner(ContingencyId contingency,
                                                                ContingencyId other) const {
  const auto found = std::ranges::equal_range(partners_[contingency], other, {}, &Partner::other);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<BusIndex> ShedEnvelope::list_buses() const {
  std::vector<BusIndex> buses;
  std::ranges::transform(loads_, std::back_inserter(buses), &BusLoad::bus);
  return buses;
}

void ShedEnvelope::add_list(const ShedOrder& order, std::span<const Rank> ranks,
                            std::vector<Mark> marks) {
  std::ranges::stable_sort(marks, {}, &Mark::depth);
  std::size_t depth = 0;
  for (const Mark& mark : marks) {
    for (const std::size_t begin = depth; depth < mark.depth; ++depth) {
      const RankedFeeder& feeder = order.feeders[ranks[depth]];
      if (depth == begin || loads_.back().bus != feeder.bus) {
        loads_.push_back({feeder.bus});
      }
      loads_.back().load_mw += feeder.load_mw;
    }
    checkpoints_.push_back({loads_.size(), &mark == marks.data(), mark});
  }
}

void ShedEnvelope::mark_pair(const ContingencySet& pair, std::size_t own_depth,
                             std::size_t envelope_depth, std::vector<Mark>& marks) {
  if (envelope_depth == 0) {
    return;
  }
  std::optional<Partner> partner = find_partner(pair[0], pair[1]);
  if (!partner) {
    partner = {pair[1], part_count_};
    part_count_ += 2;
    const std::size_t owner = entry_sizes_[pair[0]] >= entry_sizes_[pair[1]] ? 0 : 1;
    for (std::size_t member = 0; member < 2; ++member) {
      std::vector<Partner>& partners = partners_[pair[member]];
      const ContingencyId other = pair[1 - member];
      partners.insert(std::ranges::upper_bound(partners, other, {}, &Partner::other),
                      {other, partner->envelope_part, member == owner});
    }
  }
  marks.push_back({envelope_depth, partner->envelope_part});
  if (envelope_depth > own_depth) {
    marks.push_back({envelope_depth, partner->get_extension_part()});
    marks.push_back({own_depth, partner->get_extension_part(), -1});
  }
}

/// Losses of supply raise the balance level, and credits only lower it.
void ShedEnvelope::add_balance_list(const DraftTable& table,
                                    const std::vector<ContingencyId>& participants) {
  const CommonSection& common = table.get_common();
  const ShedOrder& order = table.get_order();
  const auto get_loss = [&](ContingencyId id) { return table.get_max_loss(id); };
  std::vector<ContingencyId> losses = participants;
  std::erase_if(losses, [&](ContingencyId id) { return get_loss(id) == 0; });
  std::ranges::stable_sort(losses, std::greater{}, get_loss);

  std::vector<Mark> marks;
  for (auto first = losses.begin(); first != losses.end(); ++first) {
    for (auto second = first + 1; second != losses.end(); ++second) {
      const std::uint64_t third_loss = second + 1 == losses.end() ? 0 : get_loss(second[1]);
      const std::uint64_t total = get_loss(*first) + get_loss(*second) + third_loss;
      if (total > common.balance_headroom) {
        mark_pair({*first, *second},
                  order.get_depth(compute_balance_level(common, std::array{*first, *second})),
                  order.get_depth(total - common.balance_headroom), marks);
      }
    }
  }
  mark_reserves(table, participants, losses, marks);
  std::vector<Rank> ranks(order.available_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  add_list(order, ranks, std::move(marks));
}

/// Reserves raise the level by at most their total, and only if the losses exceed the headroom. A
/// triple with both belongs to the pair of its largest loss and its largest reserve.
void ShedEnvelope::mark_reserves(const DraftTable& table, std::vector<ContingencyId> participants,
                                 std::span<const ContingencyId> losses, std::vector<Mark>& marks) {
  const CommonSection& common = table.get_common();
  const auto get_reserve = [&](ContingencyId id) { return sum_reserves(common.contingencies[id]); };
  std::erase_if(participants, [&](ContingencyId id) {
    return get_reserve(id) == 0 || table.get_max_loss(id) > 0;
  });
  std::ranges::stable_sort(participants, std::greater{}, get_reserve);
  for (auto first = losses.begin(); first != losses.end(); ++first) {
    const std::int64_t deficit = std::int64_t(table.get_max_loss(*first)) - common.balance_headroom;
    const std::int64_t third_loss =
        first + 1 == losses.end() ? 0 : std::int64_t(table.get_max_loss(first[1]));
    if (deficit + third_loss <= 0) {
      return;
    }
    for (auto second = participants.begin(); second != participants.end(); ++second) {
      const bool has_third_reserve = deficit > 0 && second + 1 != participants.end();
      const auto third = std::max<std::int64_t>(
          third_loss, has_third_reserve ? std::int64_t(get_reserve(second[1])) : 0);
      mark_pair(
          {*first, *second},
          table.get_order().get_depth(compute_balance_level(common, std::array{*first, *second})),
          table.get_order().get_depth(deficit + third + get_reserve(*second)), marks);
    }
  }
}

void ShedEnvelope::add_constraint(const ShedOrder& order, const DraftConstraint& constraint) {
  std::vector<Term> terms;
  std::ranges::transform(constraint.terms, std::back_inserter(terms), &DraftTerm::term);
  std::ranges::stable_sort(terms, {}, &Term::weight);
  // By contingency: the largest weight among the preceding terms that contain it.
  std::map<ContingencyId, std::uint64_t> max_weights;
  std::vector<Mark> marks;
  for (const auto& [pair, weight] : terms) {
    const std::uint64_t level = weight + std::exchange(max_weights[pair[0]], weight) +
                                std::exchange(max_weights[pair[1]], weight);
    mark_pair(pair, constraint.get_depth(weight), constraint.get_depth(level), marks);
  }
  add_list(order, constraint.ranks, std::move(marks));
}

void ShedEnvelope::compute_ranges(const RowBlock& sensitivities, float load_scale,
                                  EffectRanges& ranges) const {
  ranges.lower.setZero(Eigen::NoChange, part_count_);
  ranges.upper.setZero(Eigen::NoChange, part_count_);
  BlockColumn sum = BlockColumn::Zero();
  BlockColumn upper = BlockColumn::Zero();
  std::size_t index = 0;
  for (const auto& [end, starts_list, mark] : checkpoints_) {
    if (starts_list) {
      sum = upper = BlockColumn::Zero();
    }
    for (; index < end; ++index) {
      const BlockColumn effect = loads_[index].load_mw * sensitivities.col(loads_[index].bus);
      sum += effect;
      upper += effect.max(0.0F);
    }
    ranges.lower.col(mark.part) += load_scale * mark.sign * (sum - upper);
    ranges.upper.col(mark.part) += load_scale * mark.sign * upper;
  }
}

}  // namespace ras
