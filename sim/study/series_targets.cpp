#include "sim/study/series_targets.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <ranges>

#include "admin/registers/name_index.hpp"
#include "base/errors.hpp"

namespace ras::study {
namespace {

constexpr double capacity_tolerance_mw = 0.051;

/// A bus that switches have split has keys such as "152" and "152_N4".
std::string get_bus_number(const Bus& bus) {
  return bus.asset_key.substr(0, bus.asset_key.find("_N"));
}

std::multimap<std::string, BusIndex> index_bus_numbers(const GridModel& grid) {
  std::multimap<std::string, BusIndex> buses;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    if (!grid.buses[bus].asset_key.empty()) {
      buses.emplace(get_bus_number(grid.buses[bus]), bus);
    }
  }
  return buses;
}

std::vector<BusIndex> resolve_buses(const std::multimap<std::string, BusIndex>& numbers,
                                    const CsvTable& table, const CsvRow& row) {
  const auto [first, last] =
      numbers.equal_range(std::to_string(table.get_integer(row, "bus", 1, UINT32_MAX)));
  if (first == last) {
    table.throw_error(
        row, "bus",
        numbers.empty() ? "but only a RAW case has bus numbers" : "but the grid has no such bus");
  }
  const auto buses = std::views::values(std::ranges::subrange(first, last));
  return {buses.begin(), buses.end()};
}

}  // namespace

Areas load_areas(const std::filesystem::path& path, const std::string& encoding,
                 const GridModel& grid) {
  const std::vector<CsvColumn> columns = {
      {"area", "region"}, {"bus", "bus_id", "bus_number"}, {"substation"}, {"zone"}};
  const CsvTable table = CsvTable::load(path, encoding, columns);
  table.require_column({"area"});
  const auto numbers = index_bus_numbers(grid);
  table.reject_data_above_header(
      "bus", [&](std::string_view text) { return numbers.contains(std::string(text)); });
  const NameIndex substations("substation", grid.substations);
  const NameIndex zones("zone", grid.zones);
  std::map<BusIndex, std::string> bus_areas;
  std::map<SubstationId, std::string> substation_areas;
  std::map<ZoneId, std::string> zone_areas;
  for (const CsvRow& row : table.get_rows()) {
    const std::string area = fold_name(table.get_text(row, "area"));
    const auto assign_area = [&](auto& assigned, std::uint32_t id) {
      if (area.empty() || assigned.try_emplace(id, area).first->second != area) {
        table.throw_error(row, "area", "but each element must be in exactly one area");
      }
    };
    if (table.has_column("bus")) {
      for (const BusIndex bus : resolve_buses(numbers, table, row)) {
        assign_area(bus_areas, bus);
        // For the star points of transformers, which have no number.
        substation_areas.try_emplace(grid.buses[bus].substation, area);
      }
    } else if (table.has_column("substation")) {
      assign_area(substation_areas, substations.resolve_cell(table, row, "substation"));
    } else {
      assign_area(zone_areas, zones.resolve_cell(table, row, "zone"));
    }
  }
  Areas areas;
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    const SubstationId substation = grid.buses[bus].substation;
    const std::string& area = bus_areas.contains(bus) ? bus_areas[bus]
                              : substation_areas.contains(substation)
                                  ? substation_areas[substation]
                                  : zone_areas[grid.substations[substation].zone];
    if (!area.empty()) {
      areas.try_emplace(area, grid.buses.size(), false).first->second[bus] = true;
    }
  }
  return areas;
}

std::vector<bool> find_area_buses(const GridModel& grid, const Areas& areas,
                                  std::string_view name) {
  if (const auto area = areas.find(fold_name(name)); area != areas.end()) {
    return area->second;
  }
  const std::vector<ZoneId> zones = NameIndex("zone", grid.zones).find_ids(name);
  if (zones.size() != 1) {
    std::vector<std::string_view> zone_names;
    zone_names.reserve(grid.zones.size());
    for (const Zone& zone : grid.zones) {
      zone_names.emplace_back(zone.name);
    }
    throw InputError(
        "'{}' is neither an area of --areas nor the name of one zone; the zones are '{}'", name,
        fmt::join(zone_names, "', '"));
  }
  std::vector<bool> is_inside;
  is_inside.reserve(grid.buses.size());
  for (const Bus& bus : grid.buses) {
    is_inside.push_back(grid.substations[bus.substation].zone == zones.front());
  }
  return is_inside;
}

TargetIndex::TargetIndex(const GridModel& grid, const Areas& areas) : grid_(grid) {
  for (std::uint32_t unit = 0; unit < grid.generators.size(); ++unit) {
    const std::string& key = grid.generators[unit].asset_key;
    targets_.push_back({fmt::format("generator {}", unit), unit});
    indices_.emplace(targets_.back().label, unit);
    if (!key.empty() && !grid.generators[unit].is_retired) {
      targets_.back().label = "unit " + key;
      add_name("unit", key, unit);
    }
  }
  for (const Contingency& contingency : grid.contingencies) {
    if (contingency.kind != ContingencyKind::line && !contingency.is_retired) {
      add_name("unit", contingency.name, contingency.element);
    }
  }
  std::vector<FeederId> all_feeders;
  std::map<std::pair<std::string_view, std::string>, std::vector<FeederId>> groups;
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    const Feeder& feeder = grid.feeders[id];
    if (feeder.is_retired) {
      continue;
    }
    all_feeders.push_back(id);
    groups[{"zone", grid.zones[grid.get_feeder_zone(id)].name}].push_back(id);
    groups[{"substation", grid.substations[grid.get_feeder_substation(id)].name}].push_back(id);
    groups[{"bus", get_bus_number(grid.buses[feeder.bus])}].push_back(id);
    for (const auto& [area, is_inside] : areas) {
      if (is_inside[feeder.bus]) {
        groups[{"area", area}].push_back(id);
      }
    }
    add_target("feeder", get_asset_key(grid, id), {.feeders = {id}});
    add_name("feeder", feeder.name, targets_.size() - 1);
  }
  for (auto& [key, feeders] : groups) {
    if (!key.second.empty()) {
      add_target(key.first, key.second, {.feeders = std::move(feeders)});
    }
  }
  add_target("total", "load", {.feeders = std::move(all_feeders)});
  add_name("total", "demand", targets_.size() - 1);
}

void TargetIndex::add_target(std::string_view kind, std::string_view name, SeriesTarget target) {
  target.label = fmt::format("{} {}", kind, name);
  targets_.push_back(std::move(target));
  add_name(kind, name, targets_.size() - 1);
}

void TargetIndex::add_name(std::string_view kind, std::string_view name, std::size_t target) {
  indices_.emplace(fold_name(name), target);
  indices_.emplace(fold_name(fmt::format("{} {}", kind, name)), target);
}

void TargetIndex::load_unit_names(const std::filesystem::path& path, const std::string& encoding) {
  const std::vector<CsvColumn> columns = {{"name", "unit_name", "gen_uid"},
                                          {"asset_key"},
                                          {"bus", "bus_id", "bus_number"},
                                          {"capacity_mw", "pmax_mw", "pmax"}};
  const CsvTable table = CsvTable::load(path, encoding, columns);
  table.require_column({"name"});
  table.require_column({"asset_key", "bus"});
  const auto numbers = index_bus_numbers(grid_);
  table.reject_data_above_header(
      "bus", [&](std::string_view text) { return numbers.contains(std::string(text)); });
  std::vector<bool> is_named(grid_.generators.size());
  for (const CsvRow& row : table.get_rows()) {
    const std::string key = fold_name(table.get_text(row, "asset_key"));
    const auto buses = key.empty() ? resolve_buses(numbers, table, row) : std::vector<BusIndex>{};
    const double capacity_mw = key.empty() ? table.get_number(row, "capacity_mw", 0, 1e6) : 0;
    const auto is_match = [&](std::size_t index) {
      const Generator& unit = grid_.generators[index];
      return key.empty() ? !is_named[index] && std::ranges::count(buses, unit.bus) > 0 &&
                               std::abs(unit.capacity_mw - capacity_mw) < capacity_tolerance_mw
                         : fold_name(unit.asset_key) == key;
    };
    const auto units = std::views::iota(std::size_t{0}, grid_.generators.size());
    const std::string_view name = table.get_text(row, "name");
    if (const auto unit = std::ranges::find_if(units, is_match); unit != units.end()) {
      is_named[*unit] = true;
      add_name("unit", name, *unit);
    } else {
      unmatched_names_[fold_name(name)] = fmt::format("{}:{}", path.string(), row.line);
    }
  }
}

const SeriesTarget& TargetIndex::resolve_header(std::string_view header,
                                                std::string_view location) const {
  // The name itself can end as an annotation does.
  std::string name = fold_name(header);
  for (const std::string_view suffix : {"(mw)", "[mw]", "_mw", " mw"}) {
    if (!indices_.contains(name) && name.ends_with(suffix)) {
      name = fold_name(name.substr(0, name.size() - suffix.size()));
    }
  }
  const auto [first, last] = indices_.equal_range(name);
  if (const auto row = unmatched_names_.find(name);
      first == last && row != unmatched_names_.end()) {
    throw InputError("{}: the column '{}' is the unit of {}, which matches no unit of the grid",
                     location, header, row->second);
  }
  if (first == last) {
    throw InputError(
        "{}: the column '{:.80}' names no unit, area, zone, substation, bus or feeder, or is not "
        "in "
        "MW; rename it, give --areas or --unit-names, or give --ignore-column",
        location, header);
  }
  const SeriesTarget& target = targets_[first->second];
  for (const std::size_t index : std::views::values(std::ranges::subrange(first, last))) {
    if (const SeriesTarget& other = targets_[index];
        other.generator != target.generator || other.feeders != target.feeders) {
      throw InputError("{}: the column '{}' is ambiguous; rename it to '{}' or to '{}'", location,
                       header, target.label, other.label);
    }
  }
  return target;
}

}  // namespace ras::study
