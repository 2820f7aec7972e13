#pragma once

#include "controller/api/json_values.hpp"
#include "controller/types/controller_view.hpp"
#include "grid/grid_model.hpp"

namespace ras::api {

/// The schema Detection of docs/openapi.yaml.
Json convert_detection(const GridModel& grid, const FieldHealth& health, ContingencyId contingency);

}  // namespace ras::api
