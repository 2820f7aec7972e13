#pragma once

// The JSON grid file of docs/reference/grids.md.

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "grid/grid_model.hpp"

namespace ras {

/// Throws InputError naming the first element that has an invalid value or reference.
void validate_grid(const GridModel& model);

nlohmann::json convert_grid_to_json(const GridModel& model);
std::string format_grid(const GridModel& model);
/// Parses and validates. Throws InputError naming source_name and the element.
GridModel parse_grid(std::string_view text, std::string_view source_name);
GridModel convert_json_to_grid(const nlohmann::json& json, std::string_view source_name);

void save_grid(const GridModel& model, const std::filesystem::path& path);
GridModel load_grid(const std::filesystem::path& path);

}  // namespace ras
