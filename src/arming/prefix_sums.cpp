#include "arming/prefix_sums.hpp"

#include <bit>

namespace ras {

PrefixIndex::PrefixIndex(const ShedOrder& order) {
  for (const RankedFeeder& feeder : order.feeders) {
    if (runs_.empty() || runs_.back().bus != feeder.bus) {
      runs_.push_back({feeder.bus});
    }
    positions_.push_back({static_cast<std::uint32_t>(runs_.size() - 1), runs_.back().load_mw});
    runs_.back().load_mw += feeder.load_mw;
  }
  for (Position& position : positions_) {
    position.fraction /= runs_[position.run].load_mw;
  }
  if (!positions_.empty()) {
    positions_.push_back({positions_.back().run, 1});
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
