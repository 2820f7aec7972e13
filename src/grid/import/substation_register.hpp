#pragma once

#include "grid/import/grid_case.hpp"

namespace ras {

/// Reads a CSV file whose rows give a bus number its substation and, optionally, that substation
/// its zone. Throws InputError naming the file and the line.
void apply_substation_register(const std::string& path, const std::string& encoding,
                               GridCase& grid_case);

}  // namespace ras
