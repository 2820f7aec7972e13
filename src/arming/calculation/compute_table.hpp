#pragma once

// The arming calculation; docs/arming.md describes it. The result depends only on the model,
// the snapshot, the settings and the options, but never on thread_count. It depends on time only
// through ComputeOptions::overdue_token.

#include <memory>

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/compute_options.hpp"
#include "arming/types/settings.hpp"

namespace ras {

/// The settings must be valid for the model.
ComputedTable compute_table(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const ComputeOptions& options = {});

/// Searches for the best units of each line, also from options.unit_candidates. It takes far longer
/// than the comparison of the candidates in compute_table. Empty if no unit is registered.
UnitCandidates search_unit_candidates(const GridModel& model, const GridSnapshot& snapshot,
                                      const Settings& settings, const ComputeOptions& options = {});

/// The search for triples that a table has deferred. On the largest grids it covers only the
/// closely coupled ones. options.kept_plan should be that table's plan. Null if it has no triples.
std::shared_ptr<const TriplePlan> search_triple_plan(const GridModel& model,
                                                     const GridSnapshot& snapshot,
                                                     const Settings& settings,
                                                     ComputeOptions options);

}  // namespace ras
