#include "admin/registers/register.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

namespace ras {

void apply_register_settings(const Register& kind, const CsvTable& table,
                             std::span<const std::uint32_t> ids, Settings& settings) {
  for (std::size_t index = 0; index < ids.size(); ++index) {
    kind.apply_settings(table, table.get_rows().at(index), ids[index], settings);
  }
}

void check_unique_names(const CsvTable& table, std::string_view column,
                        std::string_view scope_column) {
  table.require_column({column});
  std::map<std::pair<std::string, std::string>, std::size_t> lines;
  for (const CsvRow& row : table.get_rows()) {
    const std::string name = fold_name(table.get_text(row, column));
    if (name.empty()) {
      table.throw_error(row, column, "but every row needs a name");
    }
    const std::pair key(fold_name(table.get_text(row, scope_column)), name);
    if (const auto [earlier, is_new] = lines.emplace(key, row.line); !is_new) {
      table.throw_error(row, column, fmt::format("as on line {}", earlier->second));
    }
  }
}

std::uint32_t get_ordinal(const CsvTable& table, const CsvRow& row, std::string_view column,
                          std::size_t count) {
  if (!table.get_text(row, column).empty()) {
    return table.get_integer(row, column, 1, static_cast<std::uint32_t>(count)) - 1;
  }
  if (count > 1) {
    table.throw_error(row, column, fmt::format("but must choose one of 1 to {}", count));
  }
  return 0;
}

}  // namespace ras
