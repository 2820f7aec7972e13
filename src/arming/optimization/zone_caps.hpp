#pragma once

#include "arming/optimization/draft_table.hpp"
#include "scheme/table/local_default.hpp"

namespace ras {

/// The load that the zone has lost already, or can lose to the local default. uses may be empty.
double compute_committed_mw(const GridModel& model, const GridSnapshot& snapshot,
                            const std::vector<FeederUse>& uses, ZoneId zone);

/// Makes feeders unavailable until those of each capped zone, with its open ones, are within its
/// cap. The cap then holds for any number of events, and for every other shed from this table.
/// The feeders of the smallest single entries of uncapped_table are kept first. What local_default
/// can open in the zone counts towards the cap too; it may be null. The feeders of urgent_singles
/// come before all.
void apply_zone_caps(const GridModel& model, const GridSnapshot& snapshot, const Settings& settings,
                     const DraftTable& uncapped_table, const LocalDefault* local_default,
                     std::span<const std::vector<FeederId>> urgent_entries,
                     std::vector<FeederUse>& uses);

}  // namespace ras
