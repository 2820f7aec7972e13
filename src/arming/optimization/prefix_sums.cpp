#include "arming/optimization/prefix_sums.hpp"

#include <bit>

namespace ras {

PrefixIndex::PrefixIndex(const ShedOrder& order, std::span<const BusIndex> buses) {
  std::vector<bool> is_included(buses.empty() ? 0 : std::ranges::max(buses) + 1);
  for (const BusIndex bus : buses) {
    is_included[bus] = true;
  }
  // Until the end, a fraction is in MW. The first run is empty, so that there always is one.
  runs_.emplace_back();
  const auto add_position = [&] {
    positions_.push_back({static_cast<std::uint32_t>(runs_.size() - 1), runs_.back().load_mw});
  };
  for (const RankedFeeder& feeder : order.feeders) {
    add_position();
    if (feeder.bus < is_included.size() && is_included[feeder.bus]) {
      if (runs_.size() == 1 || runs_.back().bus != feeder.bus) {
        runs_.push_back({feeder.bus});
      }
      runs_.back().load_mw += feeder.load_mw;
    }
  }
  add_position();
  for (Position& position : positions_) {
    position.fraction = position.run == 0 ? 0 : position.fraction / runs_[position.run].load_mw;
  }
}

Eigen::ArrayXf PrefixIndex::compute_sums(const RowBlock& sensitivities, Eigen::Index row) const {
  Eigen::ArrayXf sums(get_sum_count());
  double sum = 0;
  sums[0] = 0;
  for (Eigen::Index run = 0; run < std::ssize(runs_); ++run) {
    sum += runs_[run].load_mw * sensitivities(row, runs_[run].bus);
    sums[run + 1] = static_cast<float>(sum);
  }
  return sums;
}

void PrefixIndex::compute_weights(const RankSet& members, EntryWeights& weights) const {
  weights.boundaries_.clear();
  float sign = -1;
  const auto add_boundary = [&](std::size_t rank) {
    const auto [run, fraction] = positions_[rank];
    weights.boundaries_.push_back({run, sign * (1 - fraction), sign * fraction});
    sign = -sign;
  };
  // Whether a run of members reaches end_rank, the end of the previous word.
  std::uint64_t carry = 0;
  std::size_t end_rank = 0;
  members.visit_words([&](std::size_t index, std::uint64_t word) {
    const std::size_t first_rank = index * RankSet::word_size;
    if (carry != 0 && first_rank != end_rank) {
      add_boundary(end_rank);
      carry = 0;
    }
    for (std::uint64_t changes = word ^ (word << 1 | carry); changes != 0; changes &= changes - 1) {
      add_boundary(first_rank + std::countr_zero(changes));
    }
    carry = word >> (RankSet::word_size - 1);
    end_rank = first_rank + RankSet::word_size;
  });
  if (carry != 0) {
    add_boundary(end_rank);
  }
}

}  // namespace ras
