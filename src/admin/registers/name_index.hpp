#pragma once

#include <map>
#include <set>

#include "base/csv/csv_table.hpp"
#include "grid/asset_keys.hpp"

namespace ras {

/// Nullopt unless the text is an integer below count.
std::optional<std::uint32_t> parse_id(std::string_view text, std::uint32_t count);

/// Finds zones, substations, feeders or contingencies by name, in any letter case.
class NameIndex {
 public:
  /// kind, such as "feeder", is for messages.
  template <typename Element>
  NameIndex(std::string_view kind, const std::vector<Element>& elements)
      : kind_(kind), size_(static_cast<std::uint32_t>(elements.size())) {
    for (std::uint32_t id = 0; id < size_; ++id) {
      ids_.emplace(fold_name(elements[id].name), id);
      if constexpr (requires { elements[id].is_retired; }) {
        if (elements[id].is_retired) {
          retired_ids_.insert(id);
        }
      }
    }
  }

  /// Bay names repeat between substations, so a feeder is also found as "SUBSTATION/FEEDER", or
  /// with a row's substation column. It is also found by its asset key.
  static NameIndex index_feeders(const GridModel& grid);

  /// A retired element is found only if no other has its name.
  std::vector<std::uint32_t> find_ids(std::string_view name) const;

  /// For a command's argument: an ID, a name or an asset key. Text that could be several needs the
  /// prefix "id:", "name:" or "asset:". Throws InputError.
  std::uint32_t resolve_argument(std::string_view text) const;
  /// For a feeder's exemption: like resolve_argument, but only a key can name a retired feeder.
  const Asset& resolve_asset(std::string_view text) const;
  /// The element that a cell names. Throws InputError.
  std::uint32_t resolve_cell(const CsvTable& table, const CsvRow& row,
                             std::string_view column) const;
  /// The element of each row, from its asset_key, or else from the name in the column, the column
  /// id, or both if they agree. Throws InputError, also for an element that has two rows or is in
  /// another scope than its row, and for a retired feeder without its key.
  std::vector<std::uint32_t> resolve_rows(const CsvTable& table, std::string_view column) const;

 private:
  /// The asset that an argument names by its key, with or without the prefix; null if none.
  const Asset* find_argument_asset(std::string_view text) const;
  std::uint32_t resolve_row_by_name(const CsvTable& table, const CsvRow& row,
                                    std::string_view column) const;
  std::uint32_t resolve_feeder_row(const CsvTable& table, const CsvRow& row,
                                   std::string_view column) const;
  /// The elements with the cell's name; only those in the row's scope, if there are any.
  std::vector<std::uint32_t> find_cell_ids(const CsvTable& table, const CsvRow& row,
                                           std::string_view column) const;

  std::string_view kind_;
  std::uint32_t size_;
  /// The column whose text qualifies a repeated name; empty if there is none.
  std::string_view scope_column_;
  /// By ID, if there is such a column.
  std::vector<std::string> scopes_;
  std::multimap<std::string, std::uint32_t> ids_;
  std::set<std::uint32_t> retired_ids_;
  /// Null unless the elements are feeders.
  std::shared_ptr<const AssetIndex> assets_;
};

}  // namespace ras
