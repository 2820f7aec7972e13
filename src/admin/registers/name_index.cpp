#include "admin/registers/name_index.hpp"

#include <algorithm>
#include <charconv>

#include "base/errors.hpp"

namespace ras {
namespace {

void reject_names_above_header(const NameIndex& index, const CsvTable& table,
                               std::string_view column) {
  table.reject_data_above_header(
      column, [&](std::string_view text) { return !index.find_ids(text).empty(); });
}

}  // namespace

NameIndex NameIndex::index_feeders(const GridModel& grid) {
  NameIndex index("feeder", grid.feeders);
  index.scope_column_ = "substation";
  for (FeederId id = 0; id < index.size_; ++id) {
    const std::string& substation = grid.substations[grid.get_feeder_substation(id)].name;
    index.scopes_.push_back(substation);
    // A feeder that has moved must not be found at its earlier substation.
    const std::string& name = grid.feeders[id].name;
    if (!grid.feeders[id].is_retired || std::ranges::count(index.find_ids(name), id) > 0) {
      index.ids_.emplace(fold_name(fmt::format("{}/{}", substation, name)), id);
    }
  }
  return index;
}

std::vector<std::uint32_t> NameIndex::find_ids(std::string_view name) const {
  std::vector<std::uint32_t> ids;
  const auto [begin, end] = ids_.equal_range(fold_name(name));
  std::transform(begin, end, std::back_inserter(ids), [](const auto& item) { return item.second; });
  const auto is_retired = [&](std::uint32_t id) { return retired_ids_.contains(id); };
  if (!std::ranges::all_of(ids, is_retired)) {
    std::erase_if(ids, is_retired);
  }
  return ids;
}

std::uint32_t NameIndex::resolve_argument(std::string_view text) const {
  const auto remove_prefix = [&](std::string_view prefix) {
    const bool has_prefix = text.starts_with(prefix) && find_ids(text).empty();
    text.remove_prefix(has_prefix ? prefix.size() : 0);
    return has_prefix;
  };
  const bool is_name = remove_prefix("name:");
  const bool is_id = !is_name && remove_prefix("id:");
  const std::vector<std::uint32_t> ids = is_id ? std::vector<std::uint32_t>{} : find_ids(text);
  std::uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  if (!is_name && !text.empty() && end == text.end()) {
    if (error == std::errc{} && id < size_) {
      if (!ids.empty() && ids != std::vector{id}) {
        throw InputError(
            "{0} is the ID of one {1} and the name of another; write 'id:{0}' or 'name:{0}'", text,
            kind_);
      }
      return id;
    }
    if (ids.empty()) {
      throw InputError("{} {} does not exist; the IDs are 0 to {}", kind_, text, size_ - 1);
    }
  }
  if (ids.size() > 1 && !scope_column_.empty()) {
    throw InputError("more than one {0} has the name '{1}'; write its {2} first, as in 'NAME/{1}'",
                     kind_, text, scope_column_);
  }
  if (ids.size() != 1) {
    throw InputError("{} {} has the name '{}'", ids.empty() ? "no" : "more than one", kind_, text);
  }
  return ids.front();
}

std::vector<std::uint32_t> NameIndex::find_cell_ids(const CsvTable& table, const CsvRow& row,
                                                    std::string_view column) const {
  const std::string_view name = table.get_text(row, column);
  const std::string_view scope = table.get_text(row, scope_column_);
  std::vector<std::uint32_t> ids = find_ids(fmt::format("{}/{}", scope, name));
  return scope.empty() || ids.empty() ? find_ids(name) : ids;
}

std::uint32_t NameIndex::resolve_cell(const CsvTable& table, const CsvRow& row,
                                      std::string_view column) const {
  table.require_column({column});
  if (&row == &table.get_rows().front()) {
    reject_names_above_header(*this, table, column);
  }
  const std::vector<std::uint32_t> ids = find_cell_ids(table, row, column);
  if (ids.size() != 1) {
    table.throw_error(
        row, column,
        fmt::format("but {} {} has that name", ids.empty() ? "no" : "more than one", kind_));
  }
  return ids.front();
}

std::vector<std::uint32_t> NameIndex::resolve_rows(const CsvTable& table,
                                                   std::string_view column) const {
  table.require_column({column, "id"});
  reject_names_above_header(*this, table, column);
  table.reject_data_above_header("id", [&](std::string_view text) {
    std::uint32_t id = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
    return error == std::errc{} && end == text.end() && id < size_;
  });
  std::vector<std::uint32_t> ids;
  std::map<std::uint32_t, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::string_view name = table.get_text(row, column);
    const bool uses_id = !table.get_text(row, "id").empty() || !table.has_column(column);
    const std::uint32_t id =
        uses_id ? table.get_integer(row, "id", 0, size_ - 1) : resolve_cell(table, row, column);
    if (uses_id && !name.empty() &&
        std::ranges::count(find_cell_ids(table, row, column), id) == 0) {
      table.throw_error(row, column, fmt::format("which is not the name of {} {}", kind_, id));
    }
    if (const std::string_view scope = table.get_text(row, scope_column_);
        !scope.empty() && fold_name(scope) != fold_name(scopes_[id])) {
      const auto [begin, end] = ids_.equal_range(fold_name(name));
      const bool is_retired = std::any_of(begin, end, [&](const auto& item) {
        return retired_ids_.contains(item.second) &&
               fold_name(scopes_[item.second]) == fold_name(scope);
      });
      table.throw_error(
          row, scope_column_,
          fmt::format(
              "{} {} {} is at '{}'",
              is_retired
                  ? "where the one of that name is retired; delete the row unless it has moved:"
                  : "but",
              kind_, id, scopes_[id]));
    }
    if (const auto [earlier, is_new] = lines.emplace(id, row.line); !is_new) {
      table.throw_error(row, name.empty() ? "id" : column,
                        fmt::format("as on line {}", earlier->second));
    }
    ids.push_back(id);
  }
  return ids;
}

}  // namespace ras
