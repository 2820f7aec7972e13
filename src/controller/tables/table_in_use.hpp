#pragma once

#include "controller/controller_view.hpp"

namespace ras {

/// The table that an event would use now: the active one, or an earlier one against which an event
/// is still open. Null if none is active.
TablePointer find_table_in_use(const ControllerView& view);

/// The same, or an older table within its life that a detector is not known to have replaced.
TablePointer find_oldest_usable_table(const ControllerView& view);

}  // namespace ras
