#pragma once

// The operator's own lists, as CSV; docs/reference/rasctl.md gives their columns. A register
// describes equipment, which is part of the grid model, and settings, which can be imported alone.

#include "arming/types/exemptions.hpp"
#include "base/csv/csv_table.hpp"

namespace ras {

/// Each function throws InputError, naming the file and the line.
struct Register {
  std::vector<CsvColumn> columns;
  /// The columns that apply_settings reads.
  std::vector<std::string_view> settings_columns;
  /// Replaces the grid's elements of this kind with the rows, in order. Null for the priorities.
  void (*replace_elements)(const CsvTable& table, GridModel& grid);
  /// The ID of the element that each row names.
  std::vector<std::uint32_t> (*resolve_rows)(const CsvTable& table, const GridModel& grid);
  /// Changes the settings of one row's element, for the columns that the table has.
  void (*apply_settings)(const CsvTable& table, const CsvRow& row, std::uint32_t id,
                         Settings& settings);
  std::string (*export_csv)(const GridModel& grid, const Settings& settings);
};

const Register& get_feeder_register();
const Register& get_contingency_register();
const Register& get_priority_register();
/// Its rows are generators, and those that are contracted replace GridModel::trippable_units.
const Register& get_unit_register();
/// It has no settings, and so neither resolve_rows nor apply_settings.
const Register& get_group_register();
/// Likewise. Its rows change only the ratings of the branches that they name.
const Register& get_rating_register();

/// Applies every row's settings. ids is indexed by row.
void apply_register_settings(const Register& kind, const CsvTable& table,
                             std::span<const std::uint32_t> ids, Settings& settings);

/// Requires each row to have a name of its own in the column, among the rows with the same
/// scope_column.
void check_unique_names(const CsvTable& table, std::string_view column,
                        std::string_view scope_column = {});

/// The row's choice among count equivalent elements, from 0. The column numbers them from 1, and
/// may be empty if count is 1.
std::uint32_t get_ordinal(const CsvTable& table, const CsvRow& row, std::string_view column,
                          std::size_t count);

}  // namespace ras
