#include "grid/import/matpower_case.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>
#include <set>

#include "base/errors.hpp"
#include "grid/import/case_placeholders.hpp"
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

/// Some tools write a tap ratio of 1 for a line, or one that converts between two nominal voltages
/// of the same level. Such a line has charging, and a transformer has none.
bool is_transformer(const CaseBus& from, const CaseBus& to, double tap_ratio,
                    double phase_shift_rad, double charging_pu) {
  constexpr double max_ratio_within_level = 1.1;
  const auto [low_kv, high_kv] = std::minmax(from.base_kv, to.base_kv);
  if (charging_pu > 0 && high_kv <= max_ratio_within_level * low_kv) {
    return false;
  }
  return low_kv != high_kv || (tap_ratio != 0 && (tap_ratio != 1 || phase_shift_rad != 0));
}

bool is_utf8(const std::string& text) {
  try {
    std::ignore = nlohmann::json(text).dump();
    return true;
  } catch (const nlohmann::json::type_error&) {
    return false;
  }
}

class CaseReader {
 public:
  CaseReader(std::string_view text, std::string_view source_name)
      : source_name_(source_name), fields_(parse_matlab_fields(text, source_name)) {}

  GridCase read() {
    check_version();
    const MatlabRow& base_row = get_rows("baseMVA").front();
    result_.base_mva = read_finite(base_row, {"baseMVA", 1});
    if (result_.base_mva <= 0) {
      fail(base_row.line, fmt::format("baseMVA is {}, but must be positive", result_.base_mva));
    }
    std::ranges::for_each(get_rows("bus"), [&](const auto& row) { read_bus(row); });
    read_bus_names();
    CaseLimits limits(result_);
    std::ranges::for_each(get_rows("gen"), [&](const auto& row) { read_generator(row, limits); });
    std::ranges::for_each(get_rows("branch"), [&](const auto& row) { read_branch(row, limits); });
    if (has_rows("dcline")) {
      std::ranges::for_each(get_rows("dcline"), [&](const auto& row) { read_dc_line(row); });
    }
    limits.add_notes();
    add_notes();
    return std::move(result_);
  }

 private:
  void add_notes() {
    add_itemized_note(result_.notes, "Changed: PT of a DC line becomes PF less its losses",
                      changed_deliveries_);
    const std::set<std::string_view> known = {"version", "baseMVA", "bus",   "bus_name",
                                              "gen",     "branch",  "dcline"};
    std::vector<std::string> ignored = {"mpc.bus: VM, VA, VMAX, VMIN",
                                        "mpc.gen: the columns after PMIN",
                                        "mpc.branch: the columns after BR_STATUS"};
    if (has_rows("dcline")) {
      ignored.emplace_back("mpc.dcline: the voltages, the reactive powers and their limits");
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
    if (load_mw != 0 && !is_isolated) {
      result_.loads.push_back({static_cast<BusIndex>(result_.buses.size()), load_mw});
    }
    result_.ac.buses.push_back(
        {load_mw, read_finite(row, {"QD", 4}), shunt_mw, read_finite(row, {"BS", 6})});
    result_.buses.push_back(
        {.name = fmt::format("Bus {}", number),
         .number = number,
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
      for (const std::string& name : row.cells) {
        if (!is_utf8(name)) {
          fail(row.line,
               "the name in mpc.bus_name is not UTF-8; save the file in that encoding, for example "
               "with iconv -f WINDOWS-1252 -t UTF-8");
        }
        // Names from fixed-width formats are padded with spaces.
        names.push_back(name.substr(0, name.find_last_not_of(' ') + 1));
      }
    }
    if (names.size() != result_.buses.size()) {
      fail(literal.line, fmt::format("mpc.bus_name has {} names, but mpc.bus has {} rows",
                                     names.size(), result_.buses.size()));
    }
    for (std::size_t bus = 0; bus < names.size(); ++bus) {
      result_.buses[bus].name += names[bus].empty() ? "" : " " + names[bus];
    }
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

  void read_generator(const MatlabRow& row, CaseLimits& limits) {
    const StatedLimits stated{.max_mw = read_number(row, {"PMAX", 9}),
                              .min_mw = row.cells.size() < 10 ? 0 : read_number(row, {"PMIN", 10}),
                              .machine_base_mva = read_number(row, {"MBASE", 7})};
    result_.add_generator({.bus = read_bus_index(row, {"GEN_BUS", 1}),
                           .output_mw = read_finite(row, {"PG", 2}),
                           .is_in_service = read_finite(row, {"GEN_STATUS", 8}) > 0},
                          {}, read_reactive_data(row));
    limits.set_output_limits(stated);
  }

  /// PT is a result of a power flow, so it counts only in a row without the loss coefficients.
  double read_delivered_mw(const MatlabRow& row, double sent_mw) const {
    if (row.cells.size() < 17) {
      const double stated_mw = read_finite(row, {"PT", 5});
      return stated_mw == 0 ? sent_mw : stated_mw;
    }
    return sent_mw - read_finite(row, {"LOSS0", 16}) - read_finite(row, {"LOSS1", 17}) * sent_mw;
  }

  void read_dc_line(const MatlabRow& row) {
    const BusIndex from_bus = read_bus_index(row, {"F_BUS", 1});
    const BusIndex to_bus = read_bus_index(row, {"T_BUS", 2});
    const double sent_mw = read_finite(row, {"PF", 4});
    const double delivered_mw = read_delivered_mw(row, sent_mw);
    Generator terminal{.bus = from_bus,
                       .output_mw = -sent_mw,
                       .is_interconnector = true,
                       .is_in_service = read_finite(row, {"BR_STATUS", 3}) > 0};
    if (row.cells.size() >= 11) {
      for (const double limit_mw :
           {-read_number(row, {"PMIN", 10}), read_number(row, {"PMAX", 11})}) {
        terminal.capacity_mw =
            std::max(terminal.capacity_mw, is_placeholder(limit_mw) ? 0 : limit_mw);
      }
    }
    if (const double stated_mw = read_finite(row, {"PT", 5});
        terminal.is_in_service && std::abs(stated_mw - delivered_mw) >= 0.05) {
      changed_deliveries_.push_back(
          fmt::format("{} - {}: {} MW becomes {:.1f}", result_.buses[from_bus].name,
                      result_.buses[to_bus].name, stated_mw, delivered_mw));
    }
    const std::uint32_t sender = result_.add_generator(terminal);
    terminal.bus = to_bus;
    terminal.output_mw = delivered_mw;
    result_.dc_lines.push_back({sender, result_.add_generator(terminal)});
  }

  void read_branch(const MatlabRow& row, CaseLimits& limits) {
    const double tap = read_finite(row, {"TAP", 9});
    Branch branch{.from_bus = read_bus_index(row, {"F_BUS", 1}),
                  .to_bus = read_bus_index(row, {"T_BUS", 2}),
                  .reactance_pu = read_finite(row, {"BR_X", 4}) * (tap == 0 ? 1 : tap),
                  .phase_shift_rad = read_finite(row, {"SHIFT", 10}) * std::numbers::pi / 180};
    if (branch.from_bus == branch.to_bus) {
      fail(row.line, "F_BUS and T_BUS are the same bus");
    }
    branch.is_in_service = read_finite(row, {"BR_STATUS", 11}) > 0;
    const double charging_pu = read_finite(row, {"BR_B", 5});
    result_.add_branch(
        branch, {read_finite(row, {"BR_R", 3}), charging_pu, tap == 0 ? 1 : tap},
        branch.reactance_pu == 0 ||
            is_transformer(result_.buses[branch.from_bus], result_.buses[branch.to_bus], tap,
                           branch.phase_shift_rad, charging_pu));
    const auto read_rating = [&](Column column) {
      return StatedRating{column.name, read_number(row, column)};
    };
    limits.set_rating(std::array{read_rating({"RATE_A", 6}), read_rating({"RATE_B", 7}),
                                 read_rating({"RATE_C", 8})});
  }

  std::string_view source_name_;
  MatlabFields fields_;
  std::map<double, BusIndex> bus_indices_;
  GridCase result_;
  std::vector<std::string> changed_deliveries_;
};

}  // namespace

GridCase parse_matpower_case(std::string_view text, std::string_view source_name) {
  return CaseReader(text, source_name).read();
}

}  // namespace ras
