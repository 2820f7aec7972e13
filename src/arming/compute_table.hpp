#pragma once

// The arming calculation; docs/arming.md describes it. The result depends only on the model,
// the snapshot, the settings and the default table, never on thread_count. It depends on time only
// through ComputeOptions::overdue_token.

#include <stop_token>

#include "arming/grid_snapshot.hpp"
#include "arming/settings.hpp"
#include "arming/table_details.hpp"

namespace ras {

struct ComputeOptions {
  /// The local default, whose shed at degraded substations is credited. May be null.
  const ArmingTable* default_table = nullptr;
  /// 1 runs on the calling thread alone.
  std::size_t thread_count = 1;
  /// False computes the single entries only, at a fraction of the cost: enough for a follower's
  /// compare_tables or for a preview, but not for a table that is committed.
  bool includes_combinations = true;
  /// Once its stop is requested, the combinations that would take a linear program or a search for
  /// triples are alarmed instead. The table stays sound, and is finished in a fraction of the time.
  std::stop_token overdue_token;
};

/// The settings must be valid for the model.
ComputedTable compute_table(const GridModel& model, const GridSnapshot& snapshot,
                            const Settings& settings, const ComputeOptions& options = {});

/// The local default: one table for every load from light to peak. Its details are for nominal
/// load. It takes about twice as long as compute_table.
ComputedTable compute_default_table(const GridModel& model, const Settings& settings,
                                    std::size_t thread_count = 1);

}  // namespace ras
