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

}  // namespace ras::sim::audit
