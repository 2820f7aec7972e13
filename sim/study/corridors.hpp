#pragma once

#include <filesystem>

#include "grid/grid_model.hpp"

namespace ras::study {

/// The path of an import: the AC branches around an area, or else the grid's interconnectors.
struct Corridor {
  std::string name;
  /// By bus: whether it is on the importing side. Empty for the interconnectors.
  std::vector<bool> is_importing;
};

/// A register with a row for each branch: the corridor's name, and the branch from its exporting
/// end to its importing end. Throws InputError, also if other branches bypass a corridor.
std::vector<Corridor> load_corridors(const std::filesystem::path& path, const std::string& encoding,
                                     const GridModel& grid);

/// In a sentence. Throws InputError if nothing can be imported over it.
std::string describe_corridor(const GridModel& grid, const Corridor& corridor);

}  // namespace ras::study
