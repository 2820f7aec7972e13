#pragma once

// The under-frequency plan is the feeders that a stage can trip. What an entry sheds of it is
// missing if the frequency then falls, so Settings::underfrequency_reserve_percent keeps a share.

#include "arming/types/settings.hpp"

namespace ras {

/// Whether a stage trips the feeder. An inhibit does not prevent that.
bool is_in_underfrequency_plan(const GridModel& model, const Settings& settings, FeederId feeder);

/// In ascending order. Of each stage they have at least the reserved share of the nominal load,
/// spread over the zones in proportion. They depend on no measurement, so they stay the same from
/// one table to the next.
std::vector<FeederId> list_reserved_feeders(const GridModel& model, const Settings& settings);

}  // namespace ras
