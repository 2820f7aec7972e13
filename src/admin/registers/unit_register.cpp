#include "admin/registers/unit_register.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/registers/element_index.hpp"
#include "admin/registers/register.hpp"
#include "arming/types/exemptions.hpp"
#include "base/errors.hpp"
#include "grid/trippable_units.hpp"

namespace ras {
namespace {

/// Ignoring one of these columns or their rows would trip a unit that the engineer meant to spare.
void check_unit_headers(const CsvTable& table) {
  table.reject_similar_header("contracted", "contract");
  table.reject_similar_header("contracted", "trippable");
  table.reject_similar_header("inhibited", "inhibit");
  table.reject_similar_header("cost", "cost");
  for (const std::string_view column : {"contracted", "inhibited"}) {
    table.reject_data_above_header(column, [](std::string_view text) {
      return parse_flag(text).has_value() && text != "0" && text != "1";
    });
  }
}

/// The column id has the permanent ID in an export, but the machine's ID in a table from PSS/E.
void check_machine_id(const CsvTable& table, const CsvRow& row, const Generator& generator) {
  const std::string id = fold_name(table.get_text(row, "id"));
  if (!id.empty() && !generator.asset_key.empty() && table.get_text(row, "circuit").empty() &&
      table.get_text(row, "asset_key").empty() &&
      !fold_name(generator.asset_key).ends_with("_" + id)) {
    table.throw_error(row, "id",
                      fmt::format("but the only machine there is {}; give the machine's ID in a "
                                  "column 'unit'",
                                  generator.asset_key));
  }
}

std::vector<std::uint32_t> resolve_generators(const CsvTable& table, const GridModel& grid) {
  check_unit_headers(table);
  const ElementIndex elements(grid);
  std::map<std::uint32_t, std::size_t> lines;
  std::vector<std::uint32_t> generators;
  generators.reserve(table.get_rows().size());
  for (const CsvRow& row : table.get_rows()) {
    const std::uint32_t generator = elements.resolve_row(table, row, false);
    const std::string_view column = ElementIndex::find_reference_column(table, row);
    if (const auto [earlier, is_new] = lines.emplace(generator, row.line); !is_new) {
      table.throw_error(row, column, fmt::format("whose unit is that of line {}", earlier->second));
    }
    check_machine_id(table, row, grid.generators[generator]);
    if (grid.generators[generator].is_retired) {
      table.throw_error(row, column, "whose unit is retired");
    }
    generators.push_back(generator);
  }
  return generators;
}

void replace_units(const CsvTable& table, GridModel& grid) {
  const std::vector<std::uint32_t> generators = resolve_generators(table, grid);
  std::vector<TrippableUnit> units;
  for (std::size_t index = 0; index < generators.size(); ++index) {
    const CsvRow& row = table.get_rows()[index];
    if (table.has_column("contracted") && !table.get_flag(row, "contracted")) {
      continue;
    }
    if (!is_generating_unit(grid, generators[index])) {
      table.throw_error(row, ElementIndex::find_reference_column(table, row),
                        "which is an interconnector or a DC terminal, and not a unit");
    }
    const UnitId id{generators[index]};
    const TrippableUnit* const registered = find_trippable_unit(grid, id);
    TrippableUnit& unit =
        units.emplace_back(registered != nullptr ? *registered : TrippableUnit{id});
    if (!table.get_text(row, "cost").empty()) {
      unit.cost = table.get_number(row, "cost", min_unit_cost, max_unit_cost);
    }
    if (!table.get_text(row, "response_ms").empty()) {
      unit.response_ms = table.get_number(row, "response_ms", 0, max_unit_response_ms);
    }
  }
  std::ranges::sort(units, {}, &TrippableUnit::generator);
  grid.trippable_units = std::move(units);
}

void apply_unit_inhibit(const CsvTable& table, const CsvRow& row, std::uint32_t generator,
                        Settings& settings) {
  if (table.has_column("inhibited")) {
    set_unit_inhibit(UnitId{generator}, table.get_flag(row, "inhibited"), settings);
  }
}

std::string export_units(const GridModel& grid, const Settings& settings) {
  const ElementIndex elements(grid);
  CsvWriter csv = elements.start_csv({"id", "substation", "unit", "capacity_mw", "contracted",
                                      "cost", "response_ms", "inhibited"});
  for (std::uint32_t index = 0; index < grid.generators.size(); ++index) {
    const Generator& generator = grid.generators[index];
    if (generator.is_retired || !is_generating_unit(grid, index)) {
      continue;
    }
    const UnitId id{index};
    const TrippableUnit* const registered = find_trippable_unit(grid, id);
    const TrippableUnit unit = registered != nullptr ? *registered : TrippableUnit{id};
    csv.add_number(index).add_text(grid.substations[grid.buses[generator.bus].substation].name);
    elements.write_circuit(false, index, csv);
    csv.add_number(generator.capacity_mw).add_text(registered != nullptr ? "yes" : "no");
    csv.add_number(unit.cost).add_number(unit.response_ms);
    csv.add_text(std::ranges::binary_search(settings.inhibited_units, id) ? "yes" : "no");
    elements.end_row(false, index, csv);
  }
  return csv.get_text();
}

}  // namespace

const Register& get_unit_register() {
  static const Register units{ElementIndex::add_columns({{"id"},
                                                         {"capacity_mw"},
                                                         {"contracted", "trippable"},
                                                         {"cost"},
                                                         {"response_ms"},
                                                         {"inhibited"}}),
                              {"inhibited"},
                              replace_units,
                              resolve_generators,
                              apply_unit_inhibit,
                              export_units};
  return units;
}

UnitId resolve_unit_argument(const GridModel& grid, std::string_view text) {
  const std::string name = fold_name(text);
  std::set<std::uint32_t> matches;
  for (std::uint32_t index = 0; index < grid.generators.size(); ++index) {
    const Generator& generator = grid.generators[index];
    const auto is_named = [&](const std::string& prefix, const std::string& value) {
      return !value.empty() && (name == value || name == prefix + value);
    };
    if (is_named("id:", std::to_string(index)) ||
        (!generator.is_retired && is_named("asset:", fold_name(generator.asset_key))) ||
        (is_named("name:",
                  fold_name(grid.substations[grid.buses[generator.bus].substation].name)) &&
         find_trippable_unit(grid, UnitId{index}) != nullptr)) {
      matches.insert(index);
    }
  }
  if (matches.empty()) {
    throw InputError(
        "'{}' is not a generator's ID or asset_key, or a substation with a registered unit; see "
        "`rasctl units`",
        text);
  }
  if (matches.size() > 1) {
    throw InputError("'{}' can mean the generators {}; write one of them as in id:{}", text,
                     fmt::join(matches, ", "), *matches.begin());
  }
  return UnitId{*matches.begin()};
}

}  // namespace ras
