#pragma once

#include "controller/types/controller_view.hpp"

namespace ras {

/// The table that an event would use now: the active one, or an earlier one against which an event
/// is still open. Null if none is active.
TablePointer find_table_in_use(const ControllerView& view);

/// The same, or an older table within its life that a detector is not known to have replaced.
TablePointer find_oldest_usable_table(const ControllerView& view);
/// Whether both of those tables apply the whole settings revision. One that follows an event keeps
/// the earlier zone priorities.
bool is_revision_fully_used(const ControllerView& view, std::uint64_t revision);

}  // namespace ras
