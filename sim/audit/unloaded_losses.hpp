#pragma once

#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// Appends the elements that the step opens, if it is a `trip`.
void list_openings(const nlohmann::json& step, const GridModel& grid, std::vector<Loss>& openings);
/// Appends each opening that is no recorded loss, and is within a second of one.
void add_unloaded_losses(const std::vector<Loss>& openings, std::vector<Loss>& losses);

}  // namespace ras::sim::audit
