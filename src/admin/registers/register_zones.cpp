#include "admin/registers/register_zones.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "admin/registers/name_index.hpp"

namespace ras {
namespace {

void remove_unused_zones(GridModel& grid) {
  std::map<ZoneId, ZoneId> new_ids;
  for (const Substation& substation : grid.substations) {
    new_ids.emplace(substation.zone, 0);
  }
  const std::vector<Zone> zones = std::exchange(grid.zones, {});
  for (auto& [id, new_id] : new_ids) {
    new_id = static_cast<ZoneId>(grid.zones.size());
    grid.zones.push_back(zones[id]);
  }
  for (Substation& substation : grid.substations) {
    substation.zone = new_ids.at(substation.zone);
  }
}

}  // namespace

bool has_new_zone(const CsvTable& table, const GridModel& grid) {
  const NameIndex zones("zone", grid.zones);
  return std::ranges::any_of(table.get_rows(), [&](const CsvRow& row) {
    const std::string_view name = table.get_text(row, "zone");
    return !name.empty() && zones.find_ids(name).empty();
  });
}

void define_zones(const CsvTable& table, bool are_zones_in_service, GridModel& grid) {
  const NameIndex substations("substation", grid.substations);
  std::map<std::string, ZoneId> zone_ids;
  for (ZoneId zone = 0; zone < grid.zones.size(); ++zone) {
    zone_ids.emplace(fold_name(grid.zones[zone].name), zone);
  }
  std::vector<std::optional<ZoneId>> zones(grid.substations.size());
  std::vector<std::size_t> lines(grid.substations.size());
  std::set<ZoneId> named_zones;
  for (const CsvRow& row : table.get_rows()) {
    const std::string_view name = table.get_text(row, "zone");
    if (name.empty()) {
      continue;
    }
    const auto [entry, is_new] = zone_ids.emplace(fold_name(name), grid.zones.size());
    if (is_new) {
      grid.zones.push_back({std::string(name)});
    }
    const SubstationId substation = substations.resolve_cell(table, row, "substation");
    if (const auto earlier = std::exchange(zones[substation], entry->second);
        earlier && earlier != entry->second) {
      table.throw_error(row, "zone",
                        fmt::format("but line {} puts its substation in '{}'", lines[substation],
                                    grid.zones[*earlier].name));
    }
    lines[substation] = row.line;
    named_zones.insert(entry->second);
  }
  if (named_zones.empty()) {
    return;
  }
  for (SubstationId substation = 0; substation < zones.size(); ++substation) {
    if (!zones[substation] &&
        (are_zones_in_service || named_zones.contains(grid.substations[substation].zone))) {
      zones[substation] = grid.substations[substation].zone;
    }
  }
  const std::vector<ZoneId> completed = complete_zones(grid, zones, *named_zones.begin());
  for (SubstationId substation = 0; substation < zones.size(); ++substation) {
    grid.substations[substation].zone = completed[substation];
  }
  remove_unused_zones(grid);
}

std::vector<ZoneId> complete_zones(const GridModel& grid, std::vector<std::optional<ZoneId>> zones,
                                   ZoneId fallback) {
  for (std::vector<std::optional<ZoneId>> previous; previous != zones;) {
    previous = zones;
    for (const Branch& branch : grid.branches) {
      const SubstationId from = grid.buses[branch.from_bus].substation;
      const SubstationId to = grid.buses[branch.to_bus].substation;
      zones[from] = zones[from] ? zones[from] : previous[to];
      zones[to] = zones[to] ? zones[to] : previous[from];
    }
  }
  std::vector<ZoneId> completed(zones.size());
  std::ranges::transform(zones, completed.begin(),
                         [&](const auto& zone) { return zone.value_or(fallback); });
  return completed;
}

}  // namespace ras
