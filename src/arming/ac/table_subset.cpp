#include "arming/ac/table_subset.hpp"

namespace ras {

ArmingTable copy_small_terms(const ArmingTable& table, std::size_t max_size) {
  ArmingTable copy{table.common};
  for (const ZoneSection& zone : table.zones) {
    ZoneSection& subset = copy.zones.emplace_back(ZoneSection{zone.zone});
    subset.feeders = zone.feeders;
    subset.balance_feeders = zone.balance_feeders;
    for (const Constraint& constraint : zone.constraints) {
      std::vector<Term> terms;
      std::ranges::copy_if(constraint.terms, std::back_inserter(terms),
                           [&](const Term& term) { return term.contingencies.size() <= max_size; });
      if (!terms.empty()) {
        subset.constraints.push_back({constraint.id, std::move(terms), constraint.feeders});
      }
    }
  }
  return copy;
}

}  // namespace ras
