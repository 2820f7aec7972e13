#include <fmt/core.h>

#include <algorithm>

#include "admin/registers/element_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {
namespace {

constexpr double max_rating_mw = 1e9;

void replace_ratings(const CsvTable& table, GridModel& grid) {
  const ElementIndex elements(grid);
  std::map<std::uint32_t, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::uint32_t branch = elements.resolve_row(table, row, true);
    const std::string_view column = ElementIndex::find_reference_column(table, row);
    if (const auto [earlier, is_new] = lines.emplace(branch, row.line); !is_new) {
      table.throw_error(row, column,
                        fmt::format("whose branch is that of line {}", earlier->second));
    }
    if (grid.branches[branch].is_retired) {
      table.throw_error(row, column, "whose branch is retired");
    }
    grid.branches[branch].emergency_rating_mw =
        table.get_number(row, "rating_mw", 0, max_rating_mw);
  }
}

std::string export_ratings(const GridModel& grid, const Settings& /*settings*/) {
  const ElementIndex elements(grid);
  CsvWriter csv = elements.start_csv({"from", "to", "circuit", "rating_mw"});
  for (std::uint32_t branch = 0; branch < grid.branches.size(); ++branch) {
    if (!grid.branches[branch].is_retired) {
      elements.write_reference(true, branch, csv);
      csv.add_number(grid.branches[branch].emergency_rating_mw);
      elements.end_row(true, branch, csv);
    }
  }
  return csv.get_text();
}

}  // namespace

const Register& get_rating_register() {
  static const Register ratings{
      .columns = ElementIndex::add_columns({{"rating_mw", "emergency_rating_mw", "rating"}}),
      .replace_elements = replace_ratings,
      .export_csv = export_ratings};
  return ratings;
}

}  // namespace ras
