#pragma once

#include "scheme/table/arming_table.hpp"

namespace ras {

/// The pairs within a triple, or a pair three times.
inline std::array<ContingencySet, 3> list_pairs(const ContingencySet& set) {
  const ContingencyId last = set[set.size() - 1];
  return {{{set[0], set[1]}, {set[0], last}, {set[set.size() - 2], last}}};
}

/// A set of unordered pairs of contingencies.
class PairSet {
 public:
  explicit PairSet(std::size_t contingency_count)
      : contingency_count_(contingency_count), flags_(contingency_count * contingency_count) {}

  void insert(ContingencyId first, ContingencyId second) {
    flags_[first * contingency_count_ + second] = true;
    flags_[second * contingency_count_ + first] = true;
  }
  bool contains(ContingencyId first, ContingencyId second) const {
    return flags_[first * contingency_count_ + second];
  }

 private:
  std::size_t contingency_count_;
  std::vector<bool> flags_;
};

}  // namespace ras
