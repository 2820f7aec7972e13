#include "grid/import/matpower_case.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numbers>
#include <set>

#include "base/errors.hpp"
#include "grid/import/matlab_literals.hpp"

namespace ras {
namespace {

/// A column's name and its number, from 1, in MATPOWER's case format.
struct Column {
  std::string_view name;
  std::size_t number = 0;
};

constexpr double regulated_bus_type = 2;
constexpr double reference_bus_type = 3;
constexpr double isolated_bus_type = 4;
constexpr std::size_t max_row_count = 200'000;
constexpr std::array<Column, 3> rating_columns = {{{"RATE_A", 6}, {"RATE_B", 7}, {"RATE_C", 8}}};

/// Whether a rating stands for "not given": it is one of the customary values, or further above the
/// branch's lowest rating than any short-time rating is.
bool is_placeholder(double rating_mva, double lowest_mva) {
  constexpr std::array<double, 4> placeholders_mva = {999, 9900, 9999, 99'999};
  constexpr double max_ratio = 3;
  return rating_mva > max_ratio * lowest_mva ||
         (rating_mva > lowest_mva && std::ranges::count(placeholders_mva, rating_mva) > 0);
}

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
    add_notes();
    return std::move(result_);
  }

 private:
  void add_notes() {
    add_itemized_note(result_.notes, "Ignored: ratings that are placeholders", placeholders_);
    add_itemized_note(result_.notes, "Changed: PMAX is unlimited or below PG, so it becomes PG",
                      raised_capacities_);
    const std::set<std::string_view> known = {"version", "baseMVA", "bus",   "bus_name",
                                              "gen",     "branch",  "dcline"};
    std::vector<std::string> ignored = {"mpc.bus: VM, VA, VMAX, VMIN",
                                        "mpc.gen: MBASE, and the columns after PMIN",
                                        "mpc.branch: the columns after BR_STATUS"};
    if (has_rows("dcline")) {
      ignored.emplace_back("mpc.dcline: QF, QT, VF, VT, and the columns after PMAX");
    }
    for (const auto& [name, literal] : fields_) {
      if (!known.contains(name)) {
        ignored.push_back("mpc." + name);
      }
    }
    add_itemized_note(result_.notes, "Ignored: data that the scheme does not use", ignored);
  }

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

  double read_clamped(const MatlabRow& row, Column column) const {
    return std::clamp(read_number(row, column), -1e9, 1e9);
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
    const double type = read_finite(row, {"BUS_TYPE", 2});
    const bool is_isolated = type == isolated_bus_type;
    const double shunt_mw = read_finite(row, {"GS", 5});
    const double load_mw = read_finite(row, {"PD", 3}) + shunt_mw;
    result_.ac.buses.push_back(
        {load_mw, read_finite(row, {"QD", 4}), shunt_mw, read_finite(row, {"BS", 6})});
    result_.buses.push_back(
        {.name = fmt::format("Bus {}", number),
         .load_mw = is_isolated ? 0 : load_mw,
         .base_kv = read_finite(row, {"BASE_KV", 10}),
         .area = read_finite(row, {"BUS_AREA", 7}),
         .zone = read_finite(row, {"ZONE", 11}),
         .is_isolated = is_isolated,
         .is_reference = type == reference_bus_type,
         .is_regulated = type == regulated_bus_type || type == reference_bus_type});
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

  void add_generator(Generator generator, double min_output_mw = 0, const AcGenerator& data = {}) {
    generator.capacity_mw = std::max(generator.capacity_mw, generator.output_mw);
    generator.is_in_service = generator.is_in_service && !result_.buses[generator.bus].is_isolated;
    result_.generators.push_back(generator);
    result_.min_output_mw.push_back(min_output_mw);
    result_.ac.generators.push_back(data);
  }

  AcGenerator read_reactive_data(const MatlabRow& row) const {
    const double max_mvar = read_clamped(row, {"QMAX", 4});
    const double min_mvar = read_clamped(row, {"QMIN", 5});
    if (min_mvar > max_mvar) {
      fail(row.line, fmt::format("QMIN is {}, but must be at most QMAX, {}", min_mvar, max_mvar));
    }
    if (result_.buses[read_bus_index(row, {"GEN_BUS", 1})].is_regulated) {
      return {read_finite(row, {"VG", 6}), min_mvar, max_mvar};
    }
    const double fixed_mvar = std::clamp(read_finite(row, {"QG", 3}), min_mvar, max_mvar);
    return {0, fixed_mvar, fixed_mvar};
  }

  void read_generator(const MatlabRow& row) {
    add_generator({.bus = read_bus_index(row, {"GEN_BUS", 1}),
                   .output_mw = read_finite(row, {"PG", 2}),
                   .capacity_mw = read_limit(row, {"PMAX", 9}),
                   .is_in_service = read_finite(row, {"GEN_STATUS", 8}) > 0},
                  row.cells.size() < 10 ? 0 : read_clamped(row, {"PMIN", 10}),
                  read_reactive_data(row));
    const Generator& unit = result_.generators.back();
    if (const double stated_mw = read_number(row, {"PMAX", 9});
        unit.capacity_mw != std::max(stated_mw, 0.0)) {
      raised_capacities_.push_back(fmt::format(
          "{}: {} MW becomes {}", result_.describe_generator(result_.generators.size() - 1),
          stated_mw, unit.capacity_mw));
    }
  }

  void read_dc_line(const MatlabRow& row) {
    Generator terminal{.bus = read_bus_index(row, {"F_BUS", 1}),
                       .output_mw = -read_finite(row, {"PF", 4}),
                       .is_interconnector = true,
                       .is_in_service = read_finite(row, {"BR_STATUS", 3}) > 0};
    if (row.cells.size() >= 11) {
      const double reverse_mw = -read_number(row, {"PMIN", 10});
      terminal.capacity_mw =
          std::max(read_limit(row, {"PMAX", 11}), reverse_mw <= 1e9 ? reverse_mw : 0);
    }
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
    branch.is_in_service = read_finite(row, {"BR_STATUS", 11}) > 0 &&
                           !result_.buses[branch.from_bus].is_isolated &&
                           !result_.buses[branch.to_bus].is_isolated;
    result_.branches.push_back(branch);
    result_.branches.back().emergency_rating_mw = read_emergency_rating(row);
    result_.has_tap.push_back(tap != 0);
    result_.ac.branches.push_back(
        {read_finite(row, {"BR_R", 3}), read_finite(row, {"BR_B", 5}), tap == 0 ? 1 : tap});
  }

  /// The largest rating of the last branch that is not a placeholder.
  double read_emergency_rating(const MatlabRow& row) {
    double lowest_mva = HUGE_VAL;
    for (const Column column : rating_columns) {
      if (const double rating_mva = read_limit(row, column); rating_mva > 0) {
        lowest_mva = std::min(lowest_mva, rating_mva);
      }
    }
    double emergency_mva = 0;
    for (const Column column : rating_columns) {
      if (const double rating_mva = read_limit(row, column);
          is_placeholder(rating_mva, lowest_mva)) {
        placeholders_.push_back(fmt::format("{}: {} is {}, beside a rating of {}",
                                            result_.describe_branch(result_.branches.size() - 1),
                                            column.name, rating_mva, lowest_mva));
      } else {
        emergency_mva = std::max(emergency_mva, rating_mva);
      }
    }
    return emergency_mva;
  }

  std::string_view source_name_;
  MatlabFields fields_;
  std::map<double, BusIndex> bus_indices_;
  MatpowerCase result_;
  std::vector<std::string> placeholders_;
  std::vector<std::string> raised_capacities_;
};

}  // namespace

std::string MatpowerCase::describe_branch(std::size_t index) const {
  return fmt::format("mpc.branch row {} ({} - {})", index + 1, buses[branches[index].from_bus].name,
                     buses[branches[index].to_bus].name);
}

std::string MatpowerCase::describe_generator(std::size_t index) const {
  return fmt::format("mpc.gen row {} ({})", index + 1, buses[generators[index].bus].name);
}

void add_itemized_note(std::vector<std::string>& notes, std::string_view summary,
                       const std::vector<std::string>& items) {
  if (!items.empty()) {
    notes.push_back(fmt::format("{} ({}):\n  {}", summary, items.size(), fmt::join(items, "\n  ")));
  }
}

MatpowerCase parse_matpower_case(std::string_view text, std::string_view source_name) {
  return CaseReader(text, source_name).read();
}

}  // namespace ras
