#include "arming/types/case_list.hpp"

#include <numeric>

#include "base/sort_unique.hpp"

namespace ras {

CaseList::CaseList(const std::vector<ContingencySet>& cases) {
  for (const ContingencySet& contingencies : cases) {
    for (const ContingencyId member : contingencies) {
      radix_ = std::max(radix_, std::uint64_t{member} + 2);
    }
  }
  for (const ContingencySet& contingencies : cases) {
    std::uint64_t number = 0;
    for (const ContingencyId member : contingencies) {
      number = number * radix_ + member + 1;
    }
    differences_.push_back(number);
  }
  sort_unique(differences_);
  std::adjacent_difference(differences_.begin(), differences_.end(), differences_.begin());
}

std::vector<ContingencySet> CaseList::list_cases() const {
  const std::uint64_t radix = std::max<std::uint64_t>(radix_, 2);
  std::vector<ContingencySet> cases;
  cases.reserve(differences_.size());
  std::uint64_t number = 0;
  for (const std::uint64_t difference : differences_) {
    number += difference;
    ContingencySet& contingencies = cases.emplace_back();
    for (std::uint64_t rest = number; rest > 0 && contingencies.size() < ContingencySet::max_size;
         rest /= radix) {
      contingencies.insert(static_cast<ContingencyId>(rest % radix - 1));
    }
  }
  return cases;
}

}  // namespace ras
