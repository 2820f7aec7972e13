#include "sim/study/corridors.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "admin/registers/element_index.hpp"
#include "base/errors.hpp"
#include "grid/element_names.hpp"
#include "grid/islands.hpp"
#include "grid/power_flow.hpp"

namespace ras::study {
namespace {

constexpr std::size_t max_named_branch_count = 8;

struct CorridorBranch {
  const CsvRow* row = nullptr;
  std::uint32_t branch = 0;
  BusIndex exporting_bus = 0;
  BusIndex importing_bus = 0;
};

CorridorBranch read_branch(const CsvTable& table, const CsvRow& row, const GridModel& grid,
                           const ElementIndex& elements) {
  const std::uint32_t index = elements.resolve_row(table, row, true);
  const Branch& branch = grid.branches[index];
  const Bus& from = grid.buses[branch.from_bus];
  const std::string_view to_bus = table.get_text(row, "to_bus");
  const bool is_reversed =
      to_bus.empty()
          ? fold_name(table.get_text(row, "to")) ==
                    fold_name(grid.substations[from.substation].name) &&
                from.substation != grid.buses[branch.to_bus].substation
          : (from.asset_key + "_")
                .starts_with(fmt::format("{}_", table.get_integer(row, "to_bus", 1, UINT32_MAX)));
  return is_reversed ? CorridorBranch{&row, index, branch.to_bus, branch.from_bus}
                     : CorridorBranch{&row, index, branch.from_bus, branch.to_bus};
}

std::vector<bool> find_importing_buses(const CsvTable& table, const GridModel& grid,
                                       std::span<const CorridorBranch> branches) {
  std::vector<bool> is_closed = Topology(grid).branches;
  for (const CorridorBranch& item : branches) {
    is_closed[item.branch] = false;
  }
  const std::vector<std::uint32_t> islands = find_islands(grid, is_closed).bus_islands;
  std::set<std::uint32_t> importing_islands;
  for (const CorridorBranch& item : branches) {
    importing_islands.insert(islands[item.importing_bus]);
  }
  for (const CorridorBranch& item : branches) {
    if (importing_islands.contains(islands[item.exporting_bus])) {
      table.throw_error(*item.row, "corridor",
                        "but this branch starts on the importing side; list every branch into the "
                        "area, each from outside to inside, or give --import-area");
    }
  }
  std::vector<bool> is_importing(islands.size());
  std::transform(islands.begin(), islands.end(), is_importing.begin(),
                 [&](std::uint32_t island) { return importing_islands.contains(island); });
  return is_importing;
}

}  // namespace

std::vector<Corridor> load_corridors(const std::filesystem::path& path, const std::string& encoding,
                                     const GridModel& grid) {
  const std::vector<CsvColumn> columns =
      ElementIndex::add_columns({{"corridor", "name", "interface"}});
  const CsvTable table = CsvTable::load(path, encoding, columns);
  table.require_column({"corridor"});
  const ElementIndex elements(grid);
  std::vector<Corridor> corridors;
  std::map<std::string, std::vector<CorridorBranch>> branches;
  for (const CsvRow& row : table.get_rows()) {
    const std::string_view name = table.get_text(row, "corridor");
    if (name.empty()) {
      table.throw_error(row, "corridor", "but must be a name");
    }
    if (!branches.contains(fold_name(name))) {
      corridors.push_back({std::string(name)});
    }
    branches[fold_name(name)].push_back(read_branch(table, row, grid, elements));
  }
  for (Corridor& corridor : corridors) {
    corridor.is_importing =
        find_importing_buses(table, grid, branches.at(fold_name(corridor.name)));
  }
  return corridors;
}

std::string describe_corridor(const GridModel& grid, const Corridor& corridor) {
  const std::vector<bool>& is_importing = corridor.is_importing;
  std::vector<std::string> names;
  for (std::uint32_t index = 0; index < grid.branches.size() && !is_importing.empty(); ++index) {
    const Branch& branch = grid.branches[index];
    if (branch.is_in_service && is_importing[branch.from_bus] != is_importing[branch.to_bus]) {
      names.push_back(get_element_name(grid, {ElementKind::branch, index}));
    }
  }
  for (std::uint32_t index = 0; index < grid.generators.size() && is_importing.empty(); ++index) {
    if (grid.generators[index].is_interconnector && !grid.generators[index].is_retired &&
        std::ranges::count(grid.embedded_dc_terminals, index) == 0) {
      names.push_back(get_element_name(grid, {ElementKind::generator, index}));
    }
  }
  if (names.empty()) {
    throw is_importing.empty()
        ? InputError(
              "the grid has no interconnector; give --import-area or --corridors, or import "
              "the case with --interconnector")
        : InputError("no branch in service leads into '{}'", corridor.name);
  }
  const std::size_t count = names.size();
  names.resize(std::min(count, max_named_branch_count));
  return fmt::format(
      "{}: the import{} over {}{}.", corridor.name,
      is_importing.empty() ? ""
                           : fmt::format(" into {} buses", std::ranges::count(is_importing, true)),
      fmt::join(names, ", "), count > names.size() ? fmt::format(" ({} in all)", count) : "");
}

}  // namespace ras::study
