#include "admin/registers/name_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {
namespace {

std::vector<std::uint32_t> resolve_zones(const CsvTable& table, const GridModel& grid) {
  return NameIndex("zone", grid.zones).resolve_rows(table, "zone");
}

void apply_priority(const CsvTable& table, const CsvRow& row, ZoneId zone, Settings& settings) {
  settings.zone_priorities.at(zone) = table.get_integer(row, "priority", 0, UINT32_MAX);
}

std::string export_priorities(const GridModel& grid, const Settings& settings) {
  CsvWriter csv({"id", "zone", "priority"});
  for (ZoneId zone = 0; zone < grid.zones.size(); ++zone) {
    csv.add_number(zone).add_text(grid.zones[zone].name);
    csv.add_number(settings.zone_priorities.at(zone)).end_row();
  }
  return csv.get_text();
}

}  // namespace

const Register& get_priority_register() {
  static const Register priorities{{{"zone", "name", "zone_name"}, {"id"}, {"priority"}},
                                   {"priority"},
                                   nullptr,
                                   resolve_zones,
                                   apply_priority,
                                   export_priorities};
  return priorities;
}

}  // namespace ras
