#pragma once

#include "arming/optimization/shed_order.hpp"

namespace ras {

/// Within the first max_depth_mw of the balance list, moves to the end the feeders of each bus
/// whose shed would push a heavily loaded branch further. Keeps the order otherwise.
void defer_harmful_feeders(const OutageModel& outages, double max_depth_mw,
                           std::vector<RankedFeeder>& feeders);

}  // namespace ras
