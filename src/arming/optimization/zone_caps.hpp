#pragma once

#include "arming/optimization/draft_table.hpp"

namespace ras {

/// Makes feeders unavailable until those of each capped zone, with its open ones, are within its
/// cap. The cap then holds for any number of events, and for every other shed from this table.
/// The feeders of the smallest single entries of uncapped_table are kept first.
void apply_zone_caps(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                     const DraftTable& uncapped_table, std::vector<FeederUse>& uses);

}  // namespace ras
