#pragma once

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// An element that a trip step has opened.
struct Opening {
  Loss loss;
  /// Whether its power can have been in the band under its pickup in which a relay can read more.
  bool may_be_near_pickup = false;
};

/// Appends those of a line of steps.jsonl.
void list_openings(const nlohmann::json& step, const GridModel& grid,
                   std::vector<Opening>& openings);
/// Appends the openings that have no detection, but that a relay can have taken for a loss; see
/// Loss::is_unloaded.
void add_unloaded_losses(const std::vector<Opening>& openings, std::vector<Loss>& losses);

/// Whether the loss of line takes the element of id out of the main island.
bool is_separated_by(const GridModel& grid, ContingencyId id, ContingencyId line);

/// Appends an opening for each element that one of the losses has separated, and that can so have
/// lost its power with its breaker closed.
void list_separations(const GridModel& grid, const std::vector<Loss>& losses,
                      std::vector<Opening>& openings);

/// Appends an opening for each radial line in front of the unit that a line of actuators.jsonl has
/// opened. The line loses power with its breakers closed.
void list_unloaded_lines(const nlohmann::json& command, const GridModel& grid,
                         std::vector<Opening>& openings);

}  // namespace ras::sim::audit
