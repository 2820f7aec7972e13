#pragma once

// A table has one balance, which is the main island's. Every other island that is running gets a
// calculation of its own, on a state in which it is the main island. The entries of that table's
// sets become explicit constraints, so a field node needs no notion of islands. No flow and no
// frequency couples two islands, so a set is secure if its part in each island is.

#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/separated_elements.hpp"

namespace ras {

class IslandEntries {
 public:
  /// Computes nothing unless another island has a governor, a load and a contingency.
  IslandEntries(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                const ComputeOptions& options, const SeparatedElements& separated);

  /// Replaces the main calculation's verdicts on the islands' contingencies. Keeps the order. A
  /// contingency of an energized island that has no calculation is insecure.
  void replace_insecure_cases(std::vector<ContingencySet>& cases) const;
  /// Adds the constraints and the singles' details, and lowers max_verified_size to the islands'.
  void add_to_table(ComputedTable& computed) const;

 private:
  struct Island {
    /// In ascending order.
    std::vector<ContingencyId> contingencies;
    ComputedTable computed;
  };

  const GridModel& model_;
  std::vector<ContingencyId> energized_contingencies_;
  std::vector<Island> islands_;
};

}  // namespace ras
