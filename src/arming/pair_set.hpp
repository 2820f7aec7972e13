#pragma once

#include "table/arming_table.hpp"

namespace ras {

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
