#include <fmt/core.h>

#include <algorithm>

#include "admin/registers/name_index.hpp"
#include "admin/registers/register.hpp"
#include "base/csv/csv_writer.hpp"
#include "grid/scheme_design.hpp"

namespace ras {
namespace {

void replace_contingencies(const CsvTable& table, GridModel& grid) {
  check_unique_names(table, "contingency");
  const NameIndex substations("substation", grid.substations);
  std::map<std::pair<bool, std::uint32_t>, std::size_t> lines;
  grid.contingencies.clear();
  grid.detector_sites.clear();
  grid.retired_detector_sites.clear();
  for (const CsvRow& row : table.get_rows()) {
    const auto kind =
        static_cast<ContingencyKind>(table.get_choice(row, "kind", contingency_kind_names));
    const bool is_line = kind == ContingencyKind::line;
    const SubstationId from = substations.resolve_cell(table, row, "from");
    const auto elements = find_elements(
        grid, from,
        is_line ? std::optional(substations.resolve_cell(table, row, "to")) : std::nullopt);
    if (elements.empty()) {
      table.throw_error(row, "from",
                        is_line ? "which has no branch to the substation in column to"
                                : "which has no generator");
    }
    const std::uint32_t element = elements[get_ordinal(table, row, "circuit", elements.size())];
    if (const auto [earlier, is_new] = lines.emplace(std::pair(is_line, element), row.line);
        !is_new) {
      table.throw_error(row, "contingency",
                        fmt::format("whose element is that of line {}", earlier->second));
    }
    if (is_line ? grid.branches[element].is_retired : grid.generators[element].is_retired) {
      table.throw_error(row, "contingency", "whose element is retired");
    }
    if (!is_line) {
      Generator& unit = grid.generators[element];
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
  CsvWriter csv({"id", "contingency", "kind", "from", "to", "circuit", "gain", "mode"});
  for (ContingencyId id = 0; id < grid.contingencies.size(); ++id) {
    const Contingency& contingency = grid.contingencies[id];
    if (contingency.is_retired) {
      continue;
    }
    const std::uint32_t element = contingency.element;
    const bool is_line = contingency.kind == ContingencyKind::line;
    const BusIndex bus = is_line ? grid.branches[element].from_bus : grid.generators[element].bus;
    const SubstationId from = grid.buses[bus].substation;
    const auto to = is_line ? std::optional(grid.buses[grid.branches[element].to_bus].substation)
                            : std::nullopt;
    const auto elements = find_elements(grid, from, to);
    csv.add_number(id).add_text(contingency.name);
    csv.add_text(contingency_kind_names.at(static_cast<std::size_t>(contingency.kind)));
    csv.add_text(grid.substations[from].name).add_text(to ? grid.substations[*to].name : "");
    csv.add_number(
        static_cast<double>(std::ranges::find(elements, element) - elements.begin() + 1));
    csv.add_number(settings.gains.at(id));
    csv.add_text(contingency_mode_names.at(static_cast<std::size_t>(settings.modes.at(id))));
    csv.end_row();
  }
  return csv.get_text();
}

}  // namespace

const Register& get_contingency_register() {
  static const Register contingencies{{{"contingency", "name", "contingency_name"},
                                       {"id"},
                                       {"kind", "type"},
                                       {"from", "from_substation", "substation"},
                                       {"to", "to_substation"},
                                       {"circuit", "unit"},
                                       {"gain"},
                                       {"mode"}},
                                      {"gain", "mode"},
                                      replace_contingencies,
                                      resolve_contingencies,
                                      apply_contingency_settings,
                                      export_contingencies};
  return contingencies;
}

}  // namespace ras
