#pragma once

#include "controller/context.hpp"

namespace ras {

/// The feeders of a committed make-up that are no longer needed, because targets that the order
/// replaces have opened after all. Their load does not exceed that of those targets, unless every
/// one has opened. In ascending order; empty for a manual shed.
std::vector<FeederId> find_surplus_feeders(const ControllerContext& context,
                                           const TripOrder& order);

}  // namespace ras
