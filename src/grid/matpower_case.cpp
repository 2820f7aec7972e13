#include "grid/matpower_case.hpp"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>

#include "common/errors.hpp"
#include "grid/matlab_literals.hpp"

namespace ras {
namespace {

/// A column's name and its number, from 1, in MATPOWER's case format.
struct Column {
  std::string_view name;
  std::size_t number = 0;
};

constexpr double isolated_bus_type = 4;
constexpr std::size_t max_row_count = 200'000;

class CaseReader {
 public:
  CaseReader(std::string_view text, std::string_view source_name)
      : source_name_(source_name), fields_(parse_matlab_fields(text, source_name)) {}

  MatpowerCase read() {
    check_version();
    const MatlabRow& base_row = get_rows("baseMVA").front();
    result_.base_mva = read_finite(base_row, {"baseMVA", 1});
    if (result_.base_mva <= 0) {
      fail(base_row.line, fmt::format("baseMVA is {}, but must be positive", result_.base_mva));
    }
    std::ranges::for_each(get_rows("bus"), [&](const auto& row) { read_bus(row); });
    read_bus_names();
    std::ranges::for_each(get_rows("gen"), [&](const auto& row) { read_generator(row); });
    std::ranges::for_each(get_rows("branch"), [&](const auto& row) { read_branch(row); });
    if (has_rows("dcline")) {
      std::ranges::for_each(get_rows("dcline"), [&](const auto& row) { read_dc_line(row); });
    }
    return std::move(result_);
  }

 private:
  [[noreturn]] void fail(std::size_t line, std::string_view message) const {
    throw InputError("{}:{}: {}", source_name_, line, message);
  }

  bool has_rows(std::string_view field) const {
    const auto entry = fields_.find(field);
    return entry != fields_.end() && !entry->second.rows.empty();
  }

  /// At least one row, all of the same length.
  const std::vector<MatlabRow>& get_rows(std::string_view field) const {
    const auto entry = fields_.find(field);
    if (!has_rows(field)) {
      fail(entry == fields_.end() ? 1 : entry->second.line,
           fmt::format("mpc.{} is missing or empty", field));
    }
    const std::vector<MatlabRow>& rows = entry->second.rows;
    if (rows.size() > max_row_count) {
      fail(entry->second.line, fmt::format("mpc.{} has more than {} rows", field, max_row_count));
    }
    for (const MatlabRow& row : rows) {
      if (row.cells.size() != rows.front().cells.size()) {
        fail(row.line, fmt::format("this row of mpc.{} has {} columns, but line {} has {}", field,
                                   row.cells.size(), rows.front().line, rows.front().cells.size()));
      }
    }
    return rows;
  }

  void check_version() const {
    if (has_rows("version")) {
      if (const MatlabRow& row = get_rows("version").front(); row.cells.front() != "2") {
        fail(row.line, fmt::format("mpc.version is '{:.20}', but must be '2'", row.cells.front()));
      }
    }
  }

  /// May be infinite.
  double read_number(const MatlabRow& row, Column column) const {
    if (row.cells.size() < column.number) {
      fail(row.line, fmt::format("{} (column {}) is missing", column.name, column.number));
    }
    std::string_view cell = row.cells[column.number - 1];
    cell.remove_prefix(cell.starts_with('+') ? 1 : 0);
    double value = 0;
    const auto [end, error] = std::from_chars(cell.data(), cell.data() + cell.size(), value);
    if (error != std::errc{} || end != cell.data() + cell.size() || std::isnan(value)) {
      fail(row.line, fmt::format("{} (column {}) is '{:.40}', but must be a number", column.name,
                                 column.number, cell));
    }
    return value;
  }

  double read_finite(const MatlabRow& row, Column column) const {
    const double value = read_number(row, column);
    if (std::abs(value) > 1e9) {
      fail(row.line, fmt::format("{} (column {}) is {}, but must be between -1e9 and 1e9",
                                 column.name, column.number, value));
    }
    return value;
  }

  /// 0 for no limit.
  double read_limit(const MatlabRow& row, Column column) const {
    const double value = read_number(row, column);
    return value > 0 && value <= 1e9 ? value : 0;
  }

  BusIndex read_bus_index(const MatlabRow& row, Column column) const {
    const double number = read_finite(row, column);
    const auto entry = bus_indices_.find(number);
    if (entry == bus_indices_.end()) {
      fail(row.line, fmt::format("{} is {}, which is not in mpc.bus", column.name, number));
    }
    return entry->second;
  }

  void read_bus(const MatlabRow& row) {
    const double number = read_finite(row, {"BUS_I", 1});
    if (!bus_indices_.emplace(number, result_.buses.size()).second) {
      fail(row.line, fmt::format("bus {} is defined twice", number));
    }
    const bool is_isolated = read_finite(row, {"BUS_TYPE", 2}) == isolated_bus_type;
    const double load_mw = read_finite(row, {"PD", 3}) + read_finite(row, {"GS", 5});
    result_.buses.push_back({.name = fmt::format("Bus {}", number),
                             .load_mw = is_isolated ? 0 : load_mw,
                             .base_kv = read_finite(row, {"BASE_KV", 10}),
                             .area = read_finite(row, {"BUS_AREA", 7}),
                             .zone = read_finite(row, {"ZONE", 11}),
                             .is_isolated = is_isolated});
  }

  void read_bus_names() {
    if (!has_rows("bus_name")) {
      return;
    }
    const MatlabLiteral& literal = fields_.at("bus_name");
    std::vector<std::string> names;
    for (const MatlabRow& row : literal.rows) {
      names.insert(names.end(), row.cells.begin(), row.cells.end());
    }
    if (names.size() != result_.buses.size()) {
      fail(literal.line, fmt::format("mpc.bus_name has {} names, but mpc.bus has {} rows",
                                     names.size(), result_.buses.size()));
    }
    for (std::size_t bus = 0; bus < names.size(); ++bus) {
      result_.buses[bus].name += " " + names[bus];
    }
  }

  void add_generator(Generator generator) {
    generator.capacity_mw = std::max(generator.capacity_mw, generator.output_mw);
    generator.is_in_service = generator.is_in_service && !result_.buses[generator.bus].is_isolated;
    result_.generators.push_back(generator);
  }

  void read_generator(const MatlabRow& row) {
    add_generator({.bus = read_bus_index(row, {"GEN_BUS", 1}),
                   .output_mw = read_finite(row, {"PG", 2}),
                   .capacity_mw = read_limit(row, {"PMAX", 9}),
                   .is_in_service = read_finite(row, {"GEN_STATUS", 8}) > 0});
  }

  void read_dc_line(const MatlabRow& row) {
    Generator terminal{.bus = read_bus_index(row, {"F_BUS", 1}),
                       .output_mw = -read_finite(row, {"PF", 4}),
                       .is_interconnector = true,
                       .is_in_service = read_finite(row, {"BR_STATUS", 3}) > 0};
    add_generator(terminal);
    terminal.bus = read_bus_index(row, {"T_BUS", 2});
    terminal.output_mw = read_finite(row, {"PT", 5});
    add_generator(terminal);
  }

  void read_branch(const MatlabRow& row) {
    const double tap = read_finite(row, {"TAP", 9});
    Branch branch{.from_bus = read_bus_index(row, {"F_BUS", 1}),
                  .to_bus = read_bus_index(row, {"T_BUS", 2}),
                  .reactance_pu = read_finite(row, {"BR_X", 4}) * (tap == 0 ? 1 : tap),
                  .phase_shift_rad = read_finite(row, {"SHIFT", 10}) * std::numbers::pi / 180};
    if (branch.from_bus == branch.to_bus) {
      fail(row.line, "F_BUS and T_BUS are the same bus");
    }
    for (const Column column : {Column{"RATE_A", 6}, Column{"RATE_B", 7}, Column{"RATE_C", 8}}) {
      branch.emergency_rating_mw = std::max(branch.emergency_rating_mw, read_limit(row, column));
    }
    branch.is_in_service = read_finite(row, {"BR_STATUS", 11}) > 0 &&
                           !result_.buses[branch.from_bus].is_isolated &&
                           !result_.buses[branch.to_bus].is_isolated;
    result_.branches.push_back(branch);
    result_.has_tap.push_back(tap != 0);
  }

  std::string_view source_name_;
  MatlabFields fields_;
  std::map<double, BusIndex> bus_indices_;
  MatpowerCase result_;
};

}  // namespace

MatpowerCase parse_matpower_case(std::string_view text, std::string_view source_name) {
  return CaseReader(text, source_name).read();
}

}  // namespace ras
