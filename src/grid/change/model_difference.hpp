#pragma once

#include <nlohmann/json_fwd.hpp>

#include "grid/grid_model.hpp"

namespace ras {

/// An array of docs/openapi.yaml's ModelChange. after must be a successor of before.
nlohmann::json list_model_changes(const GridModel& before, const GridModel& after);

/// Such as "branch: 1 changed; feeder: 2 added, 1 retired".
std::string summarize_model_changes(const nlohmann::json& changes);

}  // namespace ras
