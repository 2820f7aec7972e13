#pragma once

#include "grid/grid_model.hpp"

namespace ras {

/// Appends a contingency for the branch or generator, and a detector site at its substation (the
/// from end of a branch) if there is none yet.
void add_contingency(GridModel& model, std::string name, ContingencyKind kind,
                     std::uint32_t element);

}  // namespace ras
