#pragma once

#include "grid/import/grid_case.hpp"

namespace ras {

/// Reads MATPOWER's case format, version 2. Throws InputError naming source_name and the line.
GridCase parse_matpower_case(std::string_view text, std::string_view source_name);

}  // namespace ras
