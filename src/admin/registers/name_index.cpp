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

std::optional<std::uint32_t> parse_id(std::string_view text, std::uint32_t count) {
  std::uint32_t id = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), id);
  return error == std::errc{} && end == text.end() && id < count ? std::optional(id) : std::nullopt;
}

NameIndex NameIndex::index_feeders(const GridModel& grid) {
  NameIndex index("feeder", grid.feeders);
  index.scope_column_ = "substation";
  index.assets_ = std::make_shared<const AssetIndex>(grid);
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

const Asset* NameIndex::find_argument_asset(std::string_view text) const {
  constexpr std::string_view prefix = "asset:";
  if (!assets_) {
    return nullptr;
  }
  if (text.starts_with(prefix) && find_ids(text).empty()) {
    const Asset* const asset = assets_->find_asset(text.substr(prefix.size()));
    if (asset == nullptr) {
      throw InputError("no feeder has the asset_key '{}'", text.substr(prefix.size()));
    }
    return asset;
  }
  const Asset* const asset = assets_->find_asset(text);
  if (asset == nullptr) {
    return nullptr;
  }
  std::vector<std::uint32_t> ids = find_ids(text);
  if (const auto id = parse_id(text, size_)) {
    ids.push_back(*id);
  }
  if (std::ranges::any_of(ids, [&](FeederId id) { return &assets_->get_asset(id) != asset; })) {
    throw InputError(
        "'{0}' is the asset_key of one feeder, and the name or ID of another; write 'asset:{0}', "
        "'name:{0}' or 'id:{0}'",
        text);
  }
  return asset;
}

const Asset& NameIndex::resolve_asset(std::string_view text) const {
  if (const Asset* const asset = find_argument_asset(text)) {
    return *asset;
  }
  const FeederId id = resolve_argument(text);
  if (retired_ids_.contains(id)) {
    throw InputError("{}", assets_->describe_retirement(id));
  }
  return assets_->get_asset(id);
}

std::uint32_t NameIndex::resolve_argument(std::string_view text) const {
  if (const Asset* const asset = find_argument_asset(text)) {
    return asset->get_feeder();
  }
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

std::uint32_t NameIndex::resolve_row_by_name(const CsvTable& table, const CsvRow& row,
                                             std::string_view column) const {
  const std::string_view name = table.get_text(row, column);
  const bool uses_id = !table.get_text(row, "id").empty() || !table.has_column(column);
  const std::uint32_t id =
      uses_id ? table.get_integer(row, "id", 0, size_ - 1) : resolve_cell(table, row, column);
  if (uses_id && !name.empty() && std::ranges::count(find_cell_ids(table, row, column), id) == 0) {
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
  return id;
}

std::uint32_t NameIndex::resolve_feeder_row(const CsvTable& table, const CsvRow& row,
                                            std::string_view column) const {
  const std::string_view key = table.get_text(row, "asset_key");
  const std::string_view id_text = table.get_text(row, "id");
  const bool has_other_reference = !id_text.empty() || !table.get_text(row, column).empty();
  if (const Asset* const asset = assets_->find_asset(key)) {
    // The row may have the asset's earlier name or ID, but not those of another in service.
    const auto is_other_asset = [&](FeederId id) {
      return !retired_ids_.contains(id) && &assets_->get_asset(id) != asset;
    };
    std::vector<FeederId> named = find_ids(
        fmt::format("{}/{}", table.get_text(row, scope_column_), table.get_text(row, column)));
    if (table.get_text(row, scope_column_).empty()) {
      named = find_ids(table.get_text(row, column));
    }
    if (const auto id = parse_id(id_text, size_); id && is_other_asset(*id)) {
      named = {*id};
    }
    if (!named.empty() && std::ranges::all_of(named, is_other_asset)) {
      table.throw_error(row, "asset_key",
                        fmt::format("but the row names feeder {}, whose key is '{}'", named.front(),
                                    assets_->get_asset(named.front()).key));
    }
    return asset->get_feeder();
  }
  if (!has_other_reference && table.has_column("asset_key")) {
    table.throw_error(row, "asset_key", "but no feeder has that key");
  }
  const FeederId id = resolve_row_by_name(table, row, column);
  if (retired_ids_.contains(id)) {
    table.throw_error(row, id_text.empty() ? column : "id",
                      "but " + assets_->describe_retirement(id));
  }
  // The register can have keys that no model commit has adopted yet.
  if (const std::string& stored = assets_->get_asset(id).key;
      !key.empty() && !is_generated_key(stored)) {
    table.throw_error(row, "asset_key", fmt::format("but feeder {} has the key '{}'", id, stored));
  }
  return id;
}

std::vector<std::uint32_t> NameIndex::resolve_rows(const CsvTable& table,
                                                   std::string_view column) const {
  if (assets_) {
    table.require_column({column, "id", "asset_key"});
    table.reject_data_above_header(
        "asset_key", [&](std::string_view text) { return assets_->find_asset(text) != nullptr; });
  } else {
    table.require_column({column, "id"});
  }
  reject_names_above_header(*this, table, column);
  table.reject_data_above_header(
      "id", [&](std::string_view text) { return parse_id(text, size_).has_value(); });
  std::vector<std::uint32_t> ids;
  std::map<std::uint32_t, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::uint32_t id =
        assets_ ? resolve_feeder_row(table, row, column) : resolve_row_by_name(table, row, column);
    if (const auto [earlier, is_new] = lines.emplace(id, row.line); !is_new) {
      const std::string_view reference = !table.get_text(row, "asset_key").empty() ? "asset_key"
                                         : table.get_text(row, column).empty()     ? "id"
                                                                                   : column;
      table.throw_error(row, reference, fmt::format("as on line {}", earlier->second));
    }
    ids.push_back(id);
  }
  return ids;
}

}  // namespace ras
