#include <fmt/core.h>

#include <algorithm>

#include "admin/registers/element_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

void replace_contingencies(const CsvTable& table, GridModel& grid) {
  check_unique_names(table, "contingency");
  const ElementIndex elements(grid);
  std::map<std::pair<bool, std::uint32_t>, std::size_t> lines;
  grid.contingencies.clear();
  grid.detector_sites.clear();
  grid.retired_detector_sites.clear();
  for (const CsvRow& row : table.get_rows()) {
    const auto kind =
        static_cast<ContingencyKind>(table.get_choice(row, "kind", contingency_kind_names));
    const bool is_line = kind == ContingencyKind::line;
    const std::uint32_t element = elements.resolve_row(table, row, is_line);
    if (const auto [earlier, is_new] = lines.emplace(std::pair(is_line, element), row.line);
        !is_new) {
      table.throw_error(row, "contingency",
                        fmt::format("whose element is that of line {}", earlier->second));
    }
    if (elements.is_retired(is_line, element)) {
      table.throw_error(row, "contingency", "whose element is retired");
    }
    if (!is_line) {
      Generator& unit = grid.generators[element];
      if (kind == ContingencyKind::interconnector && !unit.is_interconnector &&
          unit.governor_gain_mw_per_hz) {
        table.throw_error(row, "kind",
                          "but the grid's frequency model counts the machine's governor; give the "
                          "case with --dynamics, or set is_interconnector in the grid file");
      }
      unit.is_interconnector = kind == ContingencyKind::interconnector;
      if (unit.is_interconnector) {
        unit.participation = unit.inertia_mw_s = 0;
      }
    }
    add_contingency(grid, kind, element);
    grid.contingencies.back().name = table.get_text(row, "contingency");
  }
}

std::vector<std::uint32_t> resolve_contingencies(const CsvTable& table, const GridModel& grid) {
  return NameIndex("contingency", grid.contingencies).resolve_rows(table, "contingency");
}

void apply_contingency_settings(const CsvTable& table, const CsvRow& row, ContingencyId contingency,
                                Settings& settings) {
  if (!table.get_text(row, "gain").empty()) {
    settings.gains.at(contingency) = table.get_number(row, "gain", min_gain, max_gain);
  }
  if (!table.get_text(row, "mode").empty()) {
    settings.modes.at(contingency) =
        static_cast<ContingencyMode>(table.get_choice(row, "mode", contingency_mode_names));
  }
}

std::string export_contingencies(const GridModel& grid, const Settings& settings) {
  const ElementIndex elements(grid);
  CsvWriter csv =
      elements.start_csv({"id", "contingency", "kind", "from", "to", "circuit", "gain", "mode"});
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    const Contingency& contingency = grid.contingencies[id];
    if (contingency.is_retired) {
      continue;
    }
    const bool is_line = contingency.kind == ContingencyKind::line;
    csv.add_number(id).add_text(contingency.name);
    csv.add_text(contingency_kind_names.at(static_cast<std::size_t>(contingency.kind)));
    elements.write_reference(is_line, contingency.element, csv);
    csv.add_number(settings.gains.at(id));
    csv.add_text(contingency_mode_names.at(static_cast<std::size_t>(settings.modes.at(id))));
    elements.end_row(is_line, contingency.element, csv);
  }
  return csv.get_text();
}

}  // namespace

const Register& get_contingency_register() {
  static const Register contingencies{
      ElementIndex::add_columns({{"contingency", "name", "contingency_name"},
                                 {"id"},
                                 {"kind", "type"},
                                 {"gain"},
                                 {"mode"}}),
      {"gain", "mode"},
      replace_contingencies,
      resolve_contingencies,
      apply_contingency_settings,
      export_contingencies};
  return contingencies;
}

}  // namespace ras
