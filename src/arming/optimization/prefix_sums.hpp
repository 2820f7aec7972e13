#pragma once

// The exact effect of an entry on one row of a flow vector, without the other rows. An entry is a
// few runs of consecutive ranks, so its effect is a sum of differences of the row's prefix sums.

#include "arming/optimization/shed_order.hpp"

namespace ras {

/// A linear function of a row's prefix sums.
class EntryWeights {
 public:
  float compute_effect(const Eigen::Ref<const Eigen::ArrayXf>& prefix_sums) const {
    float effect = 0;
    for (const auto& [index, lower_weight, upper_weight] : boundaries_) {
      effect += lower_weight * prefix_sums[index] + upper_weight * prefix_sums[index + 1];
    }
    return effect;
  }

 private:
  friend class PrefixIndex;

  /// A boundary inside a bus's feeders interpolates between the sums before and after that bus.
  struct Boundary {
    std::uint32_t index = 0;
    float lower_weight = 0;
    float upper_weight = 0;
  };

  std::vector<Boundary> boundaries_;
};

/// Groups the ranks into runs of one bus. A row has one prefix sum before each run, and one after.
class PrefixIndex {
 public:
  /// Leaves out the ranks at other buses, which no entry may then contain.
  PrefixIndex(const ShedOrder& order, std::span<const BusIndex> buses);

  Eigen::Index get_sum_count() const { return std::ssize(runs_) + 1; }
  /// The prefix sums of one row of sensitivities, which has a column for each bus.
  Eigen::ArrayXf compute_sums(const RowBlock& sensitivities, Eigen::Index row) const;
  void compute_weights(const RankSet& members, EntryWeights& weights) const;

 private:
  struct Run {
    BusIndex bus = 0;
    float load_mw = 0;
  };

  struct Position {
    std::uint32_t run = 0;
    /// Of the run's load, in the lower ranks.
    float fraction = 0;
  };

  std::vector<Run> runs_;
  /// By rank, and one more for the end.
  std::vector<Position> positions_;
};

}  // namespace ras
