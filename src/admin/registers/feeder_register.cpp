#include <fmt/format.h>

#include <algorithm>

#include "admin/registers/name_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {
namespace {

constexpr double max_load_mw = 100'000;

std::vector<std::vector<BusIndex>> group_buses_by_substation(const GridModel& grid) {
  std::vector<std::vector<BusIndex>> buses(grid.substations.size());
  for (BusIndex bus = 0; bus < grid.buses.size(); ++bus) {
    buses[grid.buses[bus].substation].push_back(bus);
  }
  return buses;
}

/// The column bus is the asset key of a bus that has one, and otherwise its position among buses.
BusIndex resolve_bus(const CsvTable& table, const CsvRow& row, const GridModel& grid,
                     const std::vector<BusIndex>& buses) {
  std::vector<std::string_view> keys;
  const std::string text = fold_name(table.get_text(row, "bus"));
  for (const BusIndex bus : buses) {
    if (const std::string& key = grid.buses[bus].asset_key; !key.empty()) {
      if (fold_name(key) == text || (text.empty() && buses.size() == 1)) {
        return bus;
      }
      keys.push_back(key);
    }
  }
  if (!keys.empty()) {
    table.throw_error(row, "bus",
                      fmt::format("but the substation has the buses {}", fmt::join(keys, ", ")));
  }
  return buses[get_ordinal(table, row, "bus", buses.size())];
}

/// Ignoring one of these columns or their rows would shed a feeder that the operator meant to
/// exempt.
void check_optional_headers(const CsvTable& table) {
  table.reject_similar_header("protected", "protect");
  table.reject_similar_header("inhibited", "inhibit");
  // This also finds a row with a misspelled name. A title can have a number, as in "Revision,1".
  for (const std::string_view column : {"protected", "inhibited"}) {
    table.reject_data_above_header(column, [](std::string_view text) {
      return parse_flag(text).has_value() && text != "0" && text != "1";
    });
  }
}

void check_asset_keys(const CsvTable& table) {
  std::map<std::string, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::string_view key = table.get_text(row, "asset_key");
    if (key.size() > max_asset_key_size) {
      table.throw_error(row, "asset_key",
                        fmt::format("which has over {} bytes", max_asset_key_size));
    }
    if (const auto [earlier, is_new] = lines.emplace(fold_name(key), row.line);
        !is_new && !key.empty()) {
      table.throw_error(
          row, "asset_key",
          fmt::format("as on line {}; clear the cell of a new asset", earlier->second));
    }
  }
}

void replace_feeders(const CsvTable& table, GridModel& grid) {
  check_optional_headers(table);
  table.reject_similar_header("underfrequency_stage", "stage");
  check_unique_names(table, "feeder", "substation");
  check_asset_keys(table);
  const NameIndex substations("substation", grid.substations);
  const NameIndex zones("zone", grid.zones);
  const auto substation_buses = group_buses_by_substation(grid);
  const auto stage_count =
      static_cast<std::uint32_t>(grid.frequency.underfrequency_stages_hz.size());
  grid.feeders.clear();
  for (const CsvRow& row : table.get_rows()) {
    const SubstationId substation = substations.resolve_cell(table, row, "substation");
    const auto& buses = substation_buses[substation];
    if (buses.empty() || grid.substations[substation].is_retired) {
      table.throw_error(row, "substation", buses.empty() ? "which has no bus" : "which is retired");
    }
    const ZoneId zone = grid.substations[substation].zone;
    if (const std::string_view name = table.get_text(row, "zone");
        !name.empty() && std::ranges::count(zones.find_ids(name), zone) == 0) {
      table.throw_error(
          row, "zone",
          fmt::format("but a feeder is in the zone of its substation, '{}'{}",
                      grid.zones[zone].name,
                      zones.find_ids(name).empty()
                          ? "; give --rename for a zone, or define new zones in the grid file"
                          : ""));
    }
    Feeder feeder{std::string(table.get_text(row, "feeder")),
                  resolve_bus(table, row, grid, buses),
                  table.get_number(row, "load_mw", -max_load_mw, max_load_mw),
                  table.get_flag(row, "protected"),
                  {}};
    if (!table.get_text(row, "underfrequency_stage").empty()) {
      feeder.underfrequency_stage =
          table.get_integer(row, "underfrequency_stage", 1, stage_count) - 1;
    }
    feeder.asset_key = table.get_text(row, "asset_key");
    grid.feeders.push_back(std::move(feeder));
  }
}

std::vector<std::uint32_t> resolve_feeders(const CsvTable& table, const GridModel& grid) {
  check_optional_headers(table);
  return NameIndex::index_feeders(grid).resolve_rows(table, "feeder");
}

void apply_feeder_settings(const CsvTable& table, const CsvRow& row, FeederId feeder,
                           Settings& settings) {
  if (table.has_column("protected")) {
    set_membership(settings.protected_feeders, feeder, table.get_flag(row, "protected"));
    set_membership(settings.unclassified_feeders, feeder, false);
  }
  if (table.has_column("inhibited")) {
    set_membership(settings.inhibited_feeders, feeder, table.get_flag(row, "inhibited"));
  }
}

std::string export_feeders(const GridModel& grid, const Settings& settings) {
  const auto substation_buses = group_buses_by_substation(grid);
  CsvWriter csv({"id", "feeder", "substation", "bus", "zone", "load_mw", "underfrequency_stage",
                 "protected", "inhibited", "asset_key"});
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    const Feeder& feeder = grid.feeders[id];
    if (feeder.is_retired) {
      continue;
    }
    const SubstationId substation = grid.get_feeder_substation(id);
    const auto& buses = substation_buses[substation];
    csv.add_number(id).add_text(feeder.name).add_text(grid.substations[substation].name);
    const std::string& bus_key = grid.buses[feeder.bus].asset_key;
    const auto position = std::ranges::find(buses, feeder.bus) - buses.begin() + 1;
    csv.add_text(bus_key.empty() ? std::to_string(position) : bus_key);
    csv.add_text(grid.zones[grid.get_feeder_zone(id)].name).add_number(feeder.load_mw);
    csv.add_text(feeder.underfrequency_stage ? std::to_string(*feeder.underfrequency_stage + 1)
                                             : "");
    for (const auto* feeders : {&settings.protected_feeders, &settings.inhibited_feeders}) {
      csv.add_text(std::ranges::binary_search(*feeders, id) ? "yes" : "no");
    }
    csv.add_text(feeder.asset_key).end_row();
  }
  return csv.get_text();
}

}  // namespace

const Register& get_feeder_register() {
  static const Register feeders{{{"feeder", "name", "feeder_name"},
                                 {"id"},
                                 {"substation", "substation_name"},
                                 {"bus", "bus_number"},
                                 {"zone"},
                                 {"load_mw", "mw", "net_load_mw"},
                                 {"underfrequency_stage", "ufls_stage"},
                                 {"protected", "is_protected"},
                                 {"inhibited", "is_inhibited"},
                                 {"asset_key", "asset_id", "asset"}},
                                {"protected", "inhibited"},
                                replace_feeders,
                                resolve_feeders,
                                apply_feeder_settings,
                                export_feeders};
  return feeders;
}

}  // namespace ras
