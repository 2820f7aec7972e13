#pragma once

#include "scheme/table/arming_table.hpp"

namespace ras {

/// A set of ContingencySets. A stressed grid has tens of thousands of alarmed triples, so each is
/// stored as its distance from the previous one, which encodes in about a byte.
class CaseList {
 public:
  CaseList() = default;
  explicit CaseList(const std::vector<ContingencySet>& cases);

  std::size_t size() const { return differences_.size(); }
  bool empty() const { return differences_.empty(); }
  /// In ascending order.
  std::vector<ContingencySet> list_cases() const;
  /// Reads only the cases that are no larger than contingencies.
  bool has_subset_of(std::span<const ContingencyId> contingencies) const;

  bool operator==(const CaseList&) const = default;
  RAS_FIELDS(radix_, differences_)

 private:
  ContingencySet decode_case(std::uint64_t number) const;

  /// A set is a number whose digits in this radix are its members plus one.
  std::uint64_t radix_ = 2;
  std::vector<std::uint64_t> differences_;
};

}  // namespace ras
