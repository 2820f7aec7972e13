#pragma once

#include "arming/types/settings.hpp"
#include "arming/types/table_details.hpp"
#include "scheme/protocol/format_level.hpp"

namespace ras {

/// The local default, with shares and quotas that need none of failed_feeders, which are in
/// ascending order. A substation opens those only after all of its other feeders.
ComputedTable compute_default_with_failures(const GridModel& model, const Settings& settings,
                                            std::vector<FeederId> failed_feeders,
                                            std::size_t thread_count, FormatLevel format_level);

}  // namespace ras
