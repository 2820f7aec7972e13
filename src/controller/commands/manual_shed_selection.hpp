#pragma once

// Which feeders a manual shed opens. The preview and the leader's decision both use this.

#include "controller/state/history.hpp"

namespace ras {

struct GridSnapshot;

/// The feeders in ascending order and their load, or a refusal. In state, is_sheddable marks the
/// feeders that an order can reach.
CommandResult select_manual_shed(const GridModel& model, const Settings& settings,
                                 const StoredTable& active, const GridSnapshot& state,
                                 const ShedManually& shed);

}  // namespace ras
