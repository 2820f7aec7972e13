#pragma once

#include "grid/import/grid_case.hpp"

namespace ras {

/// Reads PSS/E's RAW format, versions 32 to 35. Throws InputError naming source_name, the line and
/// the element.
GridCase parse_raw_case(std::string_view text, std::string_view source_name);

}  // namespace ras
