#include "admin/registers/ems_point_map.hpp"

#include <algorithm>
#include <map>

#include "base/csv/csv_writer.hpp"
#include "base/errors.hpp"
#include "grid/element_names.hpp"
#include "grid/measurement_points.hpp"

namespace ras {
namespace {

/// By PointKind. An EMS is too slow to measure the frequency or to detect a loss.
constexpr std::array<std::string_view, 4> ems_point_kinds = {"feeder", "generator", "branch_from",
                                                             "branch_to"};
constexpr std::array ems_element_kinds = {ElementKind::feeder, ElementKind::generator,
                                          ElementKind::branch, ElementKind::branch};
constexpr std::uint32_t max_object_address = 0xFF'FFFF;
constexpr std::uint32_t max_common_address = 0xFFFE;
constexpr double max_point_scale = 1e9;

EmsPoint read_ems_point(const CsvTable& table, const CsvRow& row, std::uint16_t common_address) {
  const auto has_cell = [&](std::string_view column) {
    return !table.get_text(row, column).empty();
  };
  EmsPoint point{.point = {static_cast<PointKind>(table.get_choice(row, "kind", ems_point_kinds)),
                           table.get_integer(row, "id", 0, UINT32_MAX)},
                 .common_address = common_address,
                 .mw_address = table.get_integer(row, "mw_address", 1, max_object_address),
                 .is_position_inverted = table.get_flag(row, "inverted")};
  if (has_cell("common_address")) {
    point.common_address = table.get_integer(row, "common_address", 1, max_common_address);
  }
  if (has_cell("position_address")) {
    point.position_address = table.get_integer(row, "position_address", 1, max_object_address);
  }
  if (has_cell("scale")) {
    point.scale = table.get_number(row, "scale", -max_point_scale, max_point_scale);
    if (point.scale == 0) {
      table.throw_error(row, "scale", "which would make every value 0 MW");
    }
  }
  return point;
}

}  // namespace

std::vector<EmsPoint> load_ems_point_map(const std::filesystem::path& path,
                                         const std::string& encoding,
                                         std::uint16_t default_common_address) {
  const std::vector<CsvColumn> columns = {{"kind"},  {"id"},         {"substation"},
                                          {"name"},  {"mw_address"}, {"position_address"},
                                          {"scale"}, {"inverted"},   {"common_address"}};
  const CsvTable table = CsvTable::load(path, encoding, columns);
  for (const std::string_view column : {"kind", "id", "mw_address"}) {
    table.require_column({column});
  }
  table.reject_similar_header("position_address", "pos");
  table.reject_similar_header("scale", "scal");
  table.reject_similar_header("inverted", "inver");
  table.reject_similar_header("common_address", "common");
  table.reject_data_above_header("kind", [](std::string_view text) {
    return std::ranges::count(ems_point_kinds, fold_name(text)) > 0;
  });
  std::vector<EmsPoint> points;
  std::map<PointId, std::size_t> lines;
  // Whether each address is a position's. Rows can share an address, as both ends of a line do.
  std::map<std::pair<std::uint16_t, std::uint32_t>, bool> address_uses;
  for (const CsvRow& row : table.get_rows()) {
    if (table.get_text(row, "mw_address").empty() &&
        table.get_text(row, "position_address").empty()) {
      continue;
    }
    const EmsPoint& point = points.emplace_back(read_ems_point(table, row, default_common_address));
    if (const auto [earlier, is_new] = lines.emplace(point.point, row.line); !is_new) {
      table.throw_error(row, "id", fmt::format("whose point is that of line {}", earlier->second));
    }
    const auto claim_address = [&](std::uint32_t address, bool is_position) {
      if (address_uses.try_emplace({point.common_address, address}, is_position).first->second !=
          is_position) {
        table.throw_error(row, is_position ? "position_address" : "mw_address",
                          "which is the address of both a measurement and a position");
      }
    };
    claim_address(point.mw_address, false);
    if (point.position_address) {
      claim_address(*point.position_address, true);
    }
  }
  if (points.empty()) {
    throw InputError("{}: no row has an mw_address", path.string());
  }
  return points;
}

std::string format_ems_point_map_template(const GridModel& grid) {
  CsvWriter csv({"kind", "id", "substation", "name", "mw_address", "position_address", "scale",
                 "inverted", "common_address"});
  const auto substation_points = list_substation_points(grid);
  for (SubstationId substation = 0; substation < substation_points.size(); ++substation) {
    for (const PointId point : substation_points[substation]) {
      if (const auto kind = static_cast<std::size_t>(point.kind); kind < ems_point_kinds.size()) {
        csv.add_text(ems_point_kinds[kind]).add_number(point.index);
        csv.add_text(grid.substations[substation].name);
        csv.add_text(get_element_name(grid, {ems_element_kinds[kind], point.index}));
        csv.add_text("").add_text("").add_number(1).add_text("").add_text("").end_row();
      }
    }
  }
  return csv.get_text();
}

}  // namespace ras
