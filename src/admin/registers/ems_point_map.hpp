#pragma once

// Which of the EMS's IEC 104 addresses measure which point; docs/reference/ems.md has the columns.

#include "base/csv/csv_table.hpp"
#include "base/points.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct EmsPoint {
  PointId point;
  std::uint16_t common_address = 0;
  std::uint32_t mw_address = 0;
  /// If absent, the element always reads closed.
  std::optional<std::uint32_t> position_address;
  /// From the transmitted value to MW, with the sign of PointKind.
  double scale = 1;
  bool is_position_inverted = false;
};

/// A row with no address is left out, and one with no common address gets default_common_address.
/// Throws InputError, naming the file, the line and the column.
std::vector<EmsPoint> load_ems_point_map(const std::filesystem::path& path,
                                         const std::string& encoding,
                                         std::uint16_t default_common_address);

/// A map with a row for each point of the grid, and no addresses.
std::string format_ems_point_map_template(const GridModel& grid);

}  // namespace ras
