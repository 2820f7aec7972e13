#pragma once

#include "controller/types/controller_view.hpp"

namespace ras {

/// The feeders that successor adds at a substation whose files are of no stored model. Those files
/// can be of a revision that a restore from a backup has lost, and with it these feeders'
/// exemptions.
std::vector<FeederId> list_feeders_with_lost_history(const ControllerView& view,
                                                     const GridModel& successor);

}  // namespace ras
