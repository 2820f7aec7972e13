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

ContingencySet CaseList::decode_case(std::uint64_t number) const {
  const std::uint64_t radix = std::max<std::uint64_t>(radix_, 2);
  ContingencySet contingencies;
  for (; number > 0 && contingencies.size() < ContingencySet::max_size; number /= radix) {
    contingencies.insert(static_cast<ContingencyId>(number % radix - 1));
  }
  return contingencies;
}

std::vector<ContingencySet> CaseList::list_cases() const {
  std::vector<ContingencySet> cases;
  cases.reserve(differences_.size());
  std::uint64_t number = 0;
  for (const std::uint64_t difference : differences_) {
    cases.push_back(decode_case(number += difference));
  }
  return cases;
}

bool CaseList::has_subset_of(std::span<const ContingencyId> contingencies) const {
  std::uint64_t number = 0;
  for (const std::uint64_t difference : differences_) {
    const ContingencySet alarmed = decode_case(number += difference);
    if (alarmed.size() > contingencies.size()) {
      return false;
    }
    if (alarmed.is_subset_of(contingencies)) {
      return true;
    }
  }
  return false;
}

}  // namespace ras
