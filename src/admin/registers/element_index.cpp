#include "admin/registers/element_index.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "admin/registers/register.hpp"
#include "base/errors.hpp"

namespace ras {
namespace {

/// A row above the header is data if it names an element, by whichever columns.
void reject_elements_above_header(const ElementIndex& index, const CsvTable& table,
                                  bool is_branch) {
  for (const CsvRow& row : table.get_title_rows()) {
    try {
      index.resolve_row(table, row, is_branch);
    } catch (const InputError&) {
      continue;
    }
    const std::string_view column = ElementIndex::find_reference_column(table, row);
    table.reject_data_above_header(
        column, [&](std::string_view text) { return text == table.get_text(row, column); });
  }
}

}  // namespace

ElementIndex::ElementIndex(const GridModel& grid)
    : grid_(grid), substations_("substation", grid.substations) {
  for (const bool is_branch : {false, true}) {
    const std::size_t count = is_branch ? grid.branches.size() : grid.generators.size();
    for (std::uint32_t element = 0; element < count; ++element) {
      const auto [from, to] = get_ends(is_branch, element);
      by_ends_.at(is_branch)[std::minmax(from, to)].push_back(element);
      if (!get_key(is_branch, element).empty() && !is_retired(is_branch, element)) {
        keys_.at(is_branch).emplace(fold_name(get_key(is_branch, element)), element);
      }
    }
  }
}

std::vector<CsvColumn> ElementIndex::add_columns(std::vector<CsvColumn> columns) {
  columns.insert(columns.end(), {{"from", "from_substation", "substation"},
                                 {"to", "to_substation"},
                                 {"circuit", "unit", "circuit_id", "ckt", "machine_id"},
                                 {"from_bus", "from_bus_number", "bus", "bus_number"},
                                 {"to_bus", "to_bus_number"},
                                 {"third_bus", "last_bus"},
                                 {"asset_key"}});
  return columns;
}

const std::string& ElementIndex::get_key(bool is_branch, std::uint32_t element) const {
  return is_branch ? grid_.branches[element].asset_key : grid_.generators[element].asset_key;
}

bool ElementIndex::is_retired(bool is_branch, std::uint32_t element) const {
  return is_branch ? grid_.branches[element].is_retired : grid_.generators[element].is_retired;
}

ElementIndex::Ends ElementIndex::get_ends(bool is_branch, std::uint32_t element) const {
  const BusIndex from =
      is_branch ? grid_.branches[element].from_bus : grid_.generators[element].bus;
  const BusIndex to = is_branch ? grid_.branches[element].to_bus : from;
  return {grid_.buses[from].substation, grid_.buses[to].substation};
}

std::string_view ElementIndex::find_reference_column(const CsvTable& table, const CsvRow& row) {
  for (const std::string_view column : {"asset_key", "from_bus"}) {
    if (!table.get_text(row, column).empty()) {
      return column;
    }
  }
  return "from";
}

ElementIndex::Elements ElementIndex::find_by_substations(const CsvTable& table, const CsvRow& row,
                                                         bool is_branch) const {
  const SubstationId from = substations_.resolve_cell(table, row, "from");
  const SubstationId to = is_branch ? substations_.resolve_cell(table, row, "to") : from;
  const auto entry = by_ends_.at(is_branch).find(std::minmax(from, to));
  if (entry == by_ends_.at(is_branch).end()) {
    table.throw_error(row, "from",
                      is_branch ? "which has no branch to the substation in column to"
                                : "which has no generator");
  }
  return entry->second;
}

/// The keys of a RAW case start with the bus numbers.
ElementIndex::Elements ElementIndex::find_by_buses(const CsvTable& table, const CsvRow& row,
                                                   bool is_branch) const {
  if (!has_keys()) {
    table.throw_error(row, "from_bus", "but only a RAW case has bus numbers; name the substations");
  }
  std::vector<std::uint32_t> numbers = {table.get_integer(row, "from_bus", 1, UINT32_MAX)};
  if (is_branch) {
    numbers.push_back(table.get_integer(row, "to_bus", 1, UINT32_MAX));
    const bool is_winding =
        !table.get_text(row, "third_bus").empty() && table.get_text(row, "third_bus") != "0";
    if (is_winding) {
      numbers.push_back(table.get_integer(row, "third_bus", 1, UINT32_MAX));
    }
    std::sort(numbers.end() - 2, numbers.end());
  }
  const std::string prefix = fmt::format("{}_", fmt::join(numbers, "_"));
  Elements elements;
  const auto& keys = keys_.at(is_branch);
  for (auto entry = keys.lower_bound(prefix);
       entry != keys.end() && entry->first.starts_with(prefix); ++entry) {
    // A further number is the third bus of a transformer.
    if (!is_branch || entry->first.find('_', prefix.size()) == std::string::npos) {
      elements.push_back(entry->second);
    }
  }
  if (elements.empty()) {
    table.throw_error(row, "from_bus",
                      is_branch ? "which has no branch to the bus in column to_bus; a "
                                  "three-winding transformer also needs third_bus"
                                : "which has no generator");
  }
  return elements;
}

std::uint32_t ElementIndex::choose_circuit(const CsvTable& table, const CsvRow& row, bool is_branch,
                                           Elements elements) const {
  const auto has_key = [&](std::uint32_t element) { return !get_key(is_branch, element).empty(); };
  if (std::ranges::none_of(elements, has_key)) {
    return elements[get_ordinal(table, row, "circuit", elements.size())];
  }
  std::erase_if(elements, [&](std::uint32_t element) { return is_retired(is_branch, element); });
  std::vector<std::string_view> keys;
  for (const std::uint32_t element : elements) {
    keys.push_back(has_key(element) ? std::string_view(get_key(is_branch, element)) : "(none)");
  }
  if (const std::string circuit = fold_name(table.get_text(row, "circuit")); !circuit.empty()) {
    std::erase_if(elements, [&](std::uint32_t element) {
      return has_key(element) && !fold_name(get_key(is_branch, element)).ends_with("_" + circuit);
    });
  }
  if (elements.size() != 1) {
    table.throw_error(
        row, "circuit",
        fmt::format("which is the ID of {} of the elements in service there: {}{}",
                    elements.empty() ? "none" : "more than one", fmt::join(keys, ", "),
                    elements.empty() ? "" : "; give the bus numbers or the asset_key"));
  }
  return elements.front();
}

std::uint32_t ElementIndex::resolve_row(const CsvTable& table, const CsvRow& row,
                                        bool is_branch) const {
  table.require_column({"from", "from_bus", "asset_key"});
  if (&row == &table.get_rows().front()) {
    reject_elements_above_header(*this, table, is_branch);
    if (table.has_column("kind")) {
      reject_elements_above_header(*this, table, !is_branch);
    }
  }
  const std::string_view column = find_reference_column(table, row);
  Elements elements;
  if (column == "asset_key") {
    const auto entry = keys_.at(is_branch).find(fold_name(table.get_text(row, column)));
    if (entry == keys_.at(is_branch).end()) {
      table.throw_error(row, column,
                        fmt::format("but no {} has that key", is_branch ? "branch" : "generator"));
    }
    elements = {entry->second};
  } else {
    elements = column == "from" ? find_by_substations(table, row, is_branch)
                                : find_by_buses(table, row, is_branch);
  }
  const std::uint32_t element = choose_circuit(table, row, is_branch, std::move(elements));
  const auto check_column = [&](std::string_view other, auto find_elements) {
    if (other != column && !table.get_text(row, other).empty() &&
        std::ranges::count((this->*find_elements)(table, row, is_branch), element) == 0) {
      table.throw_error(row, other, fmt::format("which disagrees with column {}", column));
    }
  };
  check_column("from_bus", &ElementIndex::find_by_buses);
  check_column("from", &ElementIndex::find_by_substations);
  return element;
}

CsvWriter ElementIndex::start_csv(std::vector<std::string_view> headers) const {
  if (has_keys()) {
    headers.emplace_back("asset_key");
  }
  return CsvWriter(headers);
}

void ElementIndex::end_row(bool is_branch, std::uint32_t element, CsvWriter& csv) const {
  if (has_keys()) {
    csv.add_text(get_key(is_branch, element));
  }
  csv.end_row();
}

void ElementIndex::write_reference(bool is_branch, std::uint32_t element, CsvWriter& csv) const {
  const auto [from, to] = get_ends(is_branch, element);
  csv.add_text(grid_.substations[from].name).add_text(is_branch ? grid_.substations[to].name : "");
  write_circuit(is_branch, element, csv);
}

void ElementIndex::write_circuit(bool is_branch, std::uint32_t element, CsvWriter& csv) const {
  const auto [from, to] = get_ends(is_branch, element);
  if (const std::string& key = get_key(is_branch, element); !key.empty()) {
    csv.add_text(key.find('_') == std::string::npos ? "" : key.substr(key.rfind('_') + 1));
  } else {
    const Elements& elements = by_ends_.at(is_branch).at(std::minmax(from, to));
    csv.add_number(
        static_cast<double>(std::ranges::find(elements, element) - elements.begin() + 1));
  }
}

}  // namespace ras
