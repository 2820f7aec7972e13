#pragma once

#include "controller/api/routes.hpp"

namespace ras::api {

/// [{"field", "index", "before", "after"}]. index is null for a scalar. For a set of feeders it is
/// the feeder, and before and after say whether it is a member.
Json list_settings_changes(const Settings& before, const Settings& after);

/// How the single entries would change on the latest telemetry. grid is the model in force or a
/// successor, and settings are for it.
Json preview_entries(Context& context, const ControllerView& view,
                     const std::shared_ptr<const GridModel>& grid, const Settings& settings);

}  // namespace ras::api
