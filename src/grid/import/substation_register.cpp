#include "grid/import/substation_register.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/csv/csv_table.hpp"

namespace ras {
namespace {

void assign_substations(const CsvTable& table, GridCase& grid_case) {
  std::multimap<double, CaseBus*> buses;
  for (CaseBus& bus : grid_case.buses) {
    buses.emplace(bus.number, &bus);
  }
  table.reject_data_above_header("bus", [&](std::string_view text) {
    return std::ranges::any_of(
        grid_case.buses, [&](const CaseBus& bus) { return fmt::to_string(bus.number) == text; });
  });
  std::map<std::uint32_t, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::uint32_t number = table.get_integer(row, "bus", 1, UINT32_MAX);
    if (const auto [earlier, is_new] = lines.emplace(number, row.line); !is_new) {
      table.throw_error(row, "bus", fmt::format("as on line {}", earlier->second));
    }
    if (!buses.contains(number)) {
      table.throw_error(row, "bus", "which is no bus of the case");
    }
    const std::string_view name = table.get_text(row, "substation");
    if (name.empty()) {
      table.throw_error(row, "substation", "but every row needs a name");
    }
    for (auto [bus, end] = buses.equal_range(number); bus != end; ++bus) {
      bus->second->substation = name;
    }
  }
}

/// A name that the case has is that zone. Any other gets the next free number.
double find_or_add_zone(std::string_view name, GridCase& grid_case) {
  for (const auto& [number, stated_name] : grid_case.zone_names) {
    if (fold_name(stated_name.empty() ? fmt::format("Zone {}", number) : stated_name) ==
        fold_name(name)) {
      return number;
    }
  }
  const double number = grid_case.zone_names.rbegin()->first + 1;
  grid_case.zone_names.emplace(number, name);
  return number;
}

void assign_zones(const CsvTable& table, GridCase& grid_case) {
  for (const CaseBus& bus : grid_case.buses) {
    grid_case.zone_names.try_emplace(bus.zone);
  }
  std::map<std::string, double> numbers;
  std::map<std::string, std::pair<double, std::size_t>> substation_zones;
  for (const CsvRow& row : table.get_rows()) {
    const std::string_view name = table.get_text(row, "zone");
    if (name.empty()) {
      continue;
    }
    const auto [zone, is_new_zone] = numbers.try_emplace(fold_name(name));
    if (is_new_zone) {
      zone->second = find_or_add_zone(name, grid_case);
    }
    const auto [number, line] =
        substation_zones
            .try_emplace(fold_name(table.get_text(row, "substation")), zone->second, row.line)
            .first->second;
    if (number != zone->second) {
      table.throw_error(row, "zone",
                        fmt::format("but line {} puts its substation in another zone", line));
    }
  }
  for (CaseBus& bus : grid_case.buses) {
    if (const auto entry = substation_zones.find(fold_name(bus.substation));
        entry != substation_zones.end()) {
      bus.zone = entry->second.first;
      grid_case.has_registered_zones = true;
    }
  }
}

}  // namespace

void apply_substation_register(const std::string& path, const std::string& encoding,
                               GridCase& grid_case) {
  static const std::vector<CsvColumn> columns = {
      {"bus", "bus_number"}, {"substation", "substation_name"}, {"zone", "zone_name"}};
  const CsvTable table = CsvTable::load(path, encoding, columns);
  table.require_column({"bus"});
  table.require_column({"substation"});
  table.reject_similar_header("zone", "zone");
  assign_substations(table, grid_case);
  assign_zones(table, grid_case);
}

}  // namespace ras
