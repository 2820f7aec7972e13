#include "arming/ac/ac_pairs.hpp"

#include "arming/ac/table_subset.hpp"
#include "arming/network/ac_study.hpp"
#include "base/parallel_for.hpp"
#include "scheme/table/entry.hpp"

namespace ras {

std::vector<ContingencySet> select_verified_pairs(const TableDetails& details,
                                                  std::vector<ContingencySet> pairs) {
  const std::vector<ContingencySet> alarmed = details.alarmed_cases.list_cases();
  std::erase_if(pairs, [&](const ContingencySet& pair) {
    return std::ranges::any_of(
        std::array{ContingencySet{pair[0]}, ContingencySet{pair[1]}, pair},
        [&](const auto& set) { return std::ranges::binary_search(alarmed, set); });
  });
  return pairs;
}

std::map<ContingencySet, AcResult> find_failed_pairs(const GridModel& model,
                                                     const ComputedTable& computed,
                                                     std::span<const ContingencySet> pairs,
                                                     std::size_t thread_count) {
  if (pairs.empty()) {
    return {};
  }
  const AcStudy study(model, make_operating_point(model, computed.details));
  const ArmingTable table = copy_small_terms(computed.table, 2);
  std::vector<AcResult> results(pairs.size());
  run_parallel_for(pairs.size(), thread_count, [&](std::size_t index) {
    const std::span members(pairs[index].begin(), pairs[index].end());
    results[index] =
        study.solve_case(members, get_entry(table, members), get_unit_entry(table.common, members))
            .result;
  });
  std::map<ContingencySet, AcResult> failed;
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    if (results[index].has_failed()) {
      failed[pairs[index]] = results[index];
    }
  }
  return failed;
}

}  // namespace ras
