// The named groups: one row for each member of each group.

#include <fmt/core.h>

#include <algorithm>

#include "admin/registers/name_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {
namespace {

void replace_groups(const CsvTable& table, GridModel& grid) {
  const NameIndex contingencies("contingency", grid.contingencies);
  std::map<std::string, std::size_t> indices;
  std::vector<const CsvRow*> first_rows;
  grid.groups.clear();
  for (const CsvRow& row : table.get_rows()) {
    const std::string name(table.get_text(row, "group"));
    if (name.empty()) {
      table.throw_error(row, "group", "but every row needs the name of its group");
    }
    // A command's argument names a contingency by its ID or its name, or a group by its name.
    if (!contingencies.find_ids(name).empty() ||
        name.find_first_not_of("0123456789") == std::string::npos) {
      table.throw_error(row, "group", "which would be taken for a contingency");
    }
    const auto [index, is_new] = indices.emplace(fold_name(name), grid.groups.size());
    if (is_new) {
      grid.groups.push_back({name});
      first_rows.push_back(&row);
    }
    std::vector<ContingencyId>& members = grid.groups[index->second].contingencies;
    const ContingencyId member = contingencies.resolve_cell(table, row, "contingency");
    if (std::ranges::count(members, member) > 0) {
      table.throw_error(row, "contingency", "which is in this group already");
    }
    if (members.size() == ContingencyGroup::max_size) {
      table.throw_error(row, "group",
                        fmt::format("which has more than {} members", ContingencyGroup::max_size));
    }
    members.push_back(member);
  }
  for (std::size_t index = 0; index < grid.groups.size(); ++index) {
    if (grid.groups[index].contingencies.size() < 2) {
      table.throw_error(*first_rows[index], "group", "which has no second member");
    }
  }
}

std::string export_groups(const GridModel& grid, const Settings& /*settings*/) {
  CsvWriter csv({"group", "contingency"});
  for (const ContingencyGroup& group : grid.groups) {
    for (const ContingencyId member : group.contingencies) {
      csv.add_text(group.name).add_text(grid.contingencies[member].name).end_row();
    }
  }
  return csv.get_text();
}

}  // namespace

const Register& get_group_register() {
  static const Register groups{
      .columns = {{"group", "name", "group_name"}, {"contingency", "member", "contingency_name"}},
      .replace_elements = replace_groups,
      .export_csv = export_groups};
  return groups;
}

}  // namespace ras
