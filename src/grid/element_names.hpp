#pragma once

#include "base/element_id.hpp"
#include "grid/grid_model.hpp"

namespace ras {

/// The name that operators see. The element must exist.
std::string get_element_name(const GridModel& model, ElementId element);

/// Retired elements included; 0 for controllers.
std::size_t count_elements(const GridModel& model, ElementKind kind);

}  // namespace ras
