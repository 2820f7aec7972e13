#pragma once

#include "controller/context.hpp"

namespace ras {

/// Those of feeders, in their order, whose contact reads open while they carry their load. A meter
/// can lag or average, so the flows into its substation must show the load too.
std::vector<FeederId> find_false_open_contacts(const ControllerContext& context,
                                               std::vector<FeederId> feeders);

}  // namespace ras
