#pragma once

#include <map>

#include "csv/csv_table.hpp"

namespace ras {

/// Finds zones, substations, feeders or contingencies by name, in any letter case.
class NameIndex {
 public:
  /// kind, such as "feeder", is for messages.
  template <typename Element>
  NameIndex(std::string_view kind, const std::vector<Element>& elements)
      : kind_(kind), size_(static_cast<std::uint32_t>(elements.size())) {
    for (std::uint32_t id = 0; id < size_; ++id) {
      ids_.emplace(fold_name(elements[id].name), id);
    }
  }

  std::vector<std::uint32_t> find_ids(std::string_view name) const;

  /// For a command's argument: digits are an ID, and anything else a name. Throws InputError.
  std::uint32_t resolve_argument(std::string_view text) const;
  /// The element that a cell names. Throws InputError.
  std::uint32_t resolve_cell(const CsvTable& table, const CsvRow& row,
                             std::string_view column) const;
  /// The element of each row, from the name in the column, the column id, or both if they agree.
  /// Throws InputError, also for an element that has two rows.
  std::vector<std::uint32_t> resolve_rows(const CsvTable& table, std::string_view column) const;

 private:
  std::string_view kind_;
  std::uint32_t size_;
  std::multimap<std::string, std::uint32_t> ids_;
};

}  // namespace ras
