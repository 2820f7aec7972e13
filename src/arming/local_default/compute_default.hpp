#pragma once

#include "arming/types/settings.hpp"
#include "arming/types/table_details.hpp"
#include "scheme/protocol/format_level.hpp"

namespace ras {

/// The local default for every load from light to peak; docs/arming.md describes it. The
/// result's table and details show it at nominal load. A single is alarmed if it is insecure at any
/// load in the range, and no larger set is verified.
ComputedTable compute_default_table(const GridModel& model, const Settings& settings,
                                    std::size_t thread_count = 1,
                                    FormatLevel format_level = newest_format_level);

}  // namespace ras
