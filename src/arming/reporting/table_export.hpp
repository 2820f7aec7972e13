#pragma once

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// Splits the draft into computed.table.zones, and fills computed.details.constraints.
void export_table(const DraftTable& draft, std::size_t thread_count, ComputedTable& computed);

}  // namespace ras
