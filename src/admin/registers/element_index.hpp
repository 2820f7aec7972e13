#pragma once

// How a register's row names a branch or a generator: by its substations, its bus numbers or its
// asset key. The column circuit is the circuit or machine ID of an element that has a key. Elements
// without keys are numbered from 1 instead, among those at the same substations.

#include "admin/registers/name_index.hpp"
#include "base/csv/csv_writer.hpp"

namespace ras {

class ElementIndex {
 public:
  /// grid must outlive it, with the same substations, branches and generators.
  explicit ElementIndex(const GridModel& grid);

  /// Appends the columns that name an element.
  static std::vector<CsvColumn> add_columns(std::vector<CsvColumn> columns);

  /// The element that agrees with all of the row's cells. Throws InputError.
  std::uint32_t resolve_row(const CsvTable& table, const CsvRow& row, bool is_branch) const;
  /// The column that a message about the row's element should quote.
  static std::string_view find_reference_column(const CsvTable& table, const CsvRow& row);

  bool is_retired(bool is_branch, std::uint32_t element) const;

  /// These two add the last column, asset_key, if the grid has keys.
  CsvWriter start_csv(std::vector<std::string_view> headers) const;
  void end_row(bool is_branch, std::uint32_t element, CsvWriter& csv) const;
  /// Adds the cells from, to and circuit.
  void write_reference(bool is_branch, std::uint32_t element, CsvWriter& csv) const;
  /// Adds only the cell circuit.
  void write_circuit(bool is_branch, std::uint32_t element, CsvWriter& csv) const;

 private:
  using Elements = std::vector<std::uint32_t>;
  using Ends = std::pair<SubstationId, SubstationId>;

  bool has_keys() const { return !keys_[0].empty() || !keys_[1].empty(); }
  const std::string& get_key(bool is_branch, std::uint32_t element) const;
  /// Both are the same for a generator.
  Ends get_ends(bool is_branch, std::uint32_t element) const;
  Elements find_by_substations(const CsvTable& table, const CsvRow& row, bool is_branch) const;
  Elements find_by_buses(const CsvTable& table, const CsvRow& row, bool is_branch) const;
  std::uint32_t choose_circuit(const CsvTable& table, const CsvRow& row, bool is_branch,
                               Elements elements) const;

  const GridModel& grid_;
  NameIndex substations_;
  // Each has the generators, and then the branches.
  std::array<std::map<Ends, Elements>, 2> by_ends_;
  /// Of the elements that are not retired, by fold_name.
  std::array<std::map<std::string, std::uint32_t>, 2> keys_;
};

}  // namespace ras
