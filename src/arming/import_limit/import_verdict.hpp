#pragma once

#include "arming/types/table_details.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// What makes the table's own import unsafe: a base overload, or the single with the largest
/// shortfall. A radial line that cuts off load counts only if it leaves the main island insecure.
std::optional<ImportConstraint> find_import_violation(const GridModel& model,
                                                      const ComputedTable& computed);

/// The revisions of the settings and of the model for which a table is computed.
struct InputRevisions {
  std::uint64_t settings = 0;
  std::uint64_t model = 0;
};

/// Sets the table's import limit and its alarm. searched is the latest result of a search, which is
/// used only if the grid and the settings have not changed since. The basis is that of the table
/// while the limit is pending.
void publish_import_limit(const GridModel& model, const ImportLimit& searched,
                          InputRevisions revisions, TimePoint snapshot_time,
                          ComputedTable& computed);

ImportBasis make_import_basis(const TableDetails& details, InputRevisions revisions,
                              bool is_secure);

}  // namespace ras
