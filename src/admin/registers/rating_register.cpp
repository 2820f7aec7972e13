#include <fmt/core.h>

#include <algorithm>

#include "admin/registers/name_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {
namespace {

constexpr double max_rating_mw = 1e9;

void replace_ratings(const CsvTable& table, GridModel& grid) {
  const NameIndex substations("substation", grid.substations);
  std::map<std::uint32_t, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const SubstationId from = substations.resolve_cell(table, row, "from");
    const auto branches = find_elements(grid, from, substations.resolve_cell(table, row, "to"));
    if (branches.empty()) {
      table.throw_error(row, "from", "which has no branch to the substation in column to");
    }
    const std::uint32_t branch = branches[get_ordinal(table, row, "circuit", branches.size())];
    if (const auto [earlier, is_new] = lines.emplace(branch, row.line); !is_new) {
      table.throw_error(row, "from",
                        fmt::format("whose branch is that of line {}", earlier->second));
    }
    if (grid.branches[branch].is_retired) {
      table.throw_error(row, "from", "whose branch is retired");
    }
    grid.branches[branch].emergency_rating_mw =
        table.get_number(row, "rating_mw", 0, max_rating_mw);
  }
}

std::string export_ratings(const GridModel& grid, const Settings& /*settings*/) {
  CsvWriter csv({"from", "to", "circuit", "rating_mw"});
  std::map<std::pair<SubstationId, SubstationId>, std::uint32_t> circuit_counts;
  for (const Branch& branch : grid.branches) {
    const SubstationId from = grid.buses[branch.from_bus].substation;
    const SubstationId to = grid.buses[branch.to_bus].substation;
    const std::uint32_t circuit = ++circuit_counts[std::minmax(from, to)];
    if (!branch.is_retired) {
      csv.add_text(grid.substations[from].name).add_text(grid.substations[to].name);
      csv.add_number(circuit).add_number(branch.emergency_rating_mw).end_row();
    }
  }
  return csv.get_text();
}

}  // namespace

const Register& get_rating_register() {
  static const Register ratings{.columns = {{"from", "from_substation"},
                                            {"to", "to_substation"},
                                            {"circuit"},
                                            {"rating_mw", "emergency_rating_mw", "rating"}},
                                .replace_elements = replace_ratings,
                                .export_csv = export_ratings};
  return ratings;
}

}  // namespace ras
