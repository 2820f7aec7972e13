#pragma once

// The AC check; docs/arming.md describes it. It alternates between the table's single entries and
// their AC power flows. Each violation becomes a requirement on the entry's linear program, so a
// correction obeys every bound that the entry does.

#include "arming/ac/ac_findings.hpp"

namespace ras {

/// The model must have AC data. The findings do not depend on the number of threads.
/// options.ac_corrections, if not null, are those of the previous check.
AcFindings run_ac_check(const GridModel& model, const GridSnapshot& snapshot,
                        const Settings& settings, ComputeOptions options);

/// For offline studies: the table after the AC check of its own state, if the grid has AC data.
ComputedTable compute_checked_table(const GridModel& model, const GridSnapshot& snapshot,
                                    const Settings& settings, const ComputeOptions& options = {});

/// The AC limits of the branches, and no other correction. Empty without AC data or units.
AcCorrections compute_unit_search_limits(const GridModel& model, const GridSnapshot& snapshot);

/// search_unit_candidates within the branch limits that the check starts with.
UnitCandidates search_checked_candidates(const GridModel& model, const GridSnapshot& snapshot,
                                         const Settings& settings, ComputeOptions options);

}  // namespace ras
