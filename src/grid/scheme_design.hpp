#pragma once

// What the grid generator and the import of a case share.

#include "grid/grid_model.hpp"

namespace ras {

/// The name that add_contingency gives. It includes those of the substations.
std::string derive_contingency_name(const GridModel& model, ContingencyKind kind,
                                    std::uint32_t element);
/// Appends a contingency for the branch or generator, with a detector site at its substation. A
/// branch has its site at its from end, and its remote site at its to end.
void add_contingency(GridModel& model, ContingencyKind kind, std::uint32_t element);

/// Whether the feeder consumes power and is not protected.
bool is_sheddable(const Feeder& feeder);

/// The loss of supply that needs a sixth of all feeders to be shed.
double compute_large_loss_mw(const GridModel& model);

}  // namespace ras
