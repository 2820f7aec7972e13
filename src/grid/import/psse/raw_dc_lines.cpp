// Each converter of a DC line becomes a fixed injection, at the line's scheduled operating point.
// Voltages are in kV, currents in kA and resistances in ohms, so their products are in MW.

#include <fmt/core.h>

#include <Eigen/Dense>
#include <algorithm>
#include <cmath>
#include <numbers>

#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

constexpr double amperes_per_ka = 1000;
constexpr double kw_per_mw = 1000;

struct DcLine {
  PsseRecord header;
  std::string name;
  /// MDC: 0 is blocked, 1 holds the power and 2 the current.
  int mode = 0;
  /// That of a RawTerminal.
  char type = 0;
};

DcLine start_dc_line(RawReader& reader, const RawElement& element, char type, PsseField mode) {
  DcLine line{.header = element.read_record(), .type = type};
  line.name = line.header.get_id({"NAME", 1});
  reader.define_element(line.header, {&type, 1}, line.name);
  line.mode = line.header.get_integer(mode, 0, 2, type == 'V' ? 1 : 0);
  reader.result.dc_lines.emplace_back();
  return line;
}

/// The record starts with the converter's bus.
RawConnection find_converter_bus(const RawReader& reader, const DcLine& line,
                                 const PsseRecord& record) {
  return reader.buses.find_connection(
      {reader.buses.read_number(record, {"the bus", 1}), line.type, line.name});
}

void add_converter(RawReader& reader, const DcLine& line, const PsseRecord& record,
                   double output_mw, const AcGenerator& data) {
  const RawConnection connection = find_converter_bus(reader, line, record);
  std::vector<std::uint32_t>& terminals = reader.result.dc_lines.back();
  const std::string_view kind = line.type == 'D' ? "DC" : (line.type == 'V' ? "VSC" : "MTDC");
  std::string key =
      fmt::format("{}_{}_{}", reader.result.buses[connection.bus].number, kind, line.name);
  // The two poles of a station can be on one bus.
  if (std::ranges::any_of(terminals, [&](std::uint32_t terminal) {
        return reader.result.generators[terminal].asset_key == key;
      })) {
    key += fmt::format(".{}", terminals.size() + 1);
  }
  terminals.push_back(
      reader.result.add_generator({.bus = connection.bus,
                                   .output_mw = output_mw,
                                   .capacity_mw = std::abs(output_mw),
                                   .is_interconnector = true,
                                   .is_in_service = line.mode != 0 && connection.is_closed,
                                   .asset_key = std::move(key)},
                                  {}, data));
}

/// A line-commutated converter, whose record has the same first fields in both kinds of line.
/// current_ka is positive for a rectifier.
void add_bridge(RawReader& reader, const DcLine& line, const PsseRecord& record, double voltage_kv,
                double current_ka) {
  using std::numbers::pi;
  using std::numbers::sqrt2;
  if (current_ka == 0) {
    return add_converter(reader, line, record, 0, {});
  }
  const double bridge_count = record.get_number({"NB", 2});
  const double dc_kv = voltage_kv + 2 * bridge_count * record.get_number({"RC", 5}) * current_ka;
  const double drop_kv =
      3 / pi * bridge_count * record.get_number({"XC", 6}) * std::abs(current_ka);
  const double ideal_kv = 3 * sqrt2 / pi * bridge_count * record.get_number({"EBAS", 7}) *
                          record.get_positive({"TR", 8}, 1) / record.get_positive({"TAP", 9}, 1) *
                          find_converter_bus(reader, line, record).voltage_pu;
  // The tap changer keeps the angle within its limits.
  const double min_angle = record.get_number({"ANMN", 4}) * pi / 180;
  const double max_angle = std::max(min_angle, record.get_number({"ANMX", 3}) * pi / 180);
  if (dc_kv <= drop_kv) {
    record.throw_error(fmt::format("the converter cannot commutate {:.3g} kA at {:.4g} kV",
                                   std::abs(current_ka), dc_kv));
  }
  const double cosine = ideal_kv > dc_kv + drop_kv ? (dc_kv + drop_kv) / ideal_kv : 1;
  const double angle = std::clamp(std::acos(cosine), min_angle, max_angle);
  const double end_angle = std::acos(std::cos(angle) * (dc_kv - drop_kv) / (dc_kv + drop_kv));
  const double overlap = end_angle - angle;
  const double reactive_ratio =
      overlap < 1e-6 ? std::tan(angle)
                     : (2 * overlap + std::sin(2 * angle) - std::sin(2 * end_angle)) /
                           (std::cos(2 * angle) - std::cos(2 * end_angle));
  const double reactive_mvar = -std::abs(dc_kv * current_ka) * reactive_ratio;
  add_converter(reader, line, record, -dc_kv * current_ka, {0, reactive_mvar, reactive_mvar});
}

/// The current for which (voltage_kv + resistance * current) * current is power_mw.
double solve_current_ka(const PsseRecord& record, double power_mw, double voltage_kv,
                        double resistance) {
  const double discriminant = voltage_kv * voltage_kv + 4 * resistance * power_mw;
  if (discriminant < 0) {
    record.throw_error(
        fmt::format("it cannot carry {} MW at {} kV", std::abs(power_mw), voltage_kv));
  }
  return 2 * power_mw / (voltage_kv + std::sqrt(discriminant));
}

void read_two_terminal_line(RawReader& reader, const RawElement& element) {
  const DcLine line = start_dc_line(reader, element, 'D', {"MDC", 2});
  const double resistance = line.header.get_number({"RDC", 3});
  const double demand = line.header.get_number({"SETVL", 4});
  const double compounding = line.header.get_number({"RCOMP", 7}, 0);
  const bool is_loaded = line.mode != 0 && demand != 0;
  const double scheduled_kv = is_loaded ? line.header.get_positive({"VSCHD", 5}) : 0;
  double current_ka = is_loaded ? std::abs(demand) / amperes_per_ka : 0;
  if (is_loaded && line.mode == 1) {
    // A positive demand is at the rectifier, and a negative one at the inverter.
    current_ka = solve_current_ka(line.header, std::abs(demand), scheduled_kv,
                                  (demand > 0 ? resistance : 0) - compounding);
  }
  const double inverter_kv = scheduled_kv - compounding * current_ka;
  add_bridge(reader, line, {element.lines[1], line.header.get_element()},
             inverter_kv + resistance * current_ka, current_ka);
  add_bridge(reader, line, {element.lines[2], line.header.get_element()}, inverter_kv, -current_ka);
}

double compute_vsc_loss_mw(const PsseRecord& record, double current_ka) {
  return std::max(record.get_number({"MINLOSS", 8}, 0),
                  record.get_number({"ALOSS", 6}, 0) +
                      record.get_number({"BLOSS", 7}, 0) * amperes_per_ka * std::abs(current_ka)) /
         kw_per_mw;
}

AcGenerator read_vsc_reactive_data(const PsseRecord& record, const RawConnection& connection,
                                   double output_mw) {
  const double setpoint = record.get_number({"ACSET", 5}, 1);
  const double min_mvar = record.get_number({"MINQ", 13}, -9999);
  const double max_mvar = std::max(min_mvar, record.get_number({"MAXQ", 12}, 9999));
  if (record.get_integer({"MODE", 3}, 1, 2, 1) == 1) {
    const double regulated = record.get_number({"VSREG", 14}, 0);
    const bool is_remote = regulated != 0 && regulated != record.get_number({"IBUS", 1});
    return {is_remote ? connection.voltage_pu : setpoint, min_mvar, max_mvar};
  }
  if (setpoint == 0 || std::abs(setpoint) > 1) {
    record.throw_error({"ACSET", 5}, "but with MODE 2 it must be a power factor");
  }
  const double mvar =
      std::clamp(output_mw * std::sqrt(1 - setpoint * setpoint) / setpoint, min_mvar, max_mvar);
  return {0, mvar, mvar};
}

void read_vsc_line(RawReader& reader, const RawElement& element) {
  DcLine line = start_dc_line(reader, element, 'V', {"MDC", 2});
  const std::array<PsseRecord, 2> records = {{{element.lines[1], line.header.get_element()},
                                              {element.lines[2], line.header.get_element()}}};
  // TYPE 1 holds the DC voltage, 2 holds the power, and 0 is out of service.
  const std::array types = {records[0].get_integer({"TYPE", 2}, 0, 2),
                            records[1].get_integer({"TYPE", 2}, 0, 2)};
  line.mode = types[0] == 0 || types[1] == 0 ? 0 : line.mode;
  std::array<double, 2> outputs_mw{};
  if (line.mode != 0) {
    if (types[0] == types[1]) {
      line.header.throw_error("one converter must have TYPE 1, and the other TYPE 2");
    }
    const std::size_t held = types[0] == 2 ? 0 : 1;
    const double voltage_kv = records[1 - held].get_positive({"DCSET", 4});
    outputs_mw[held] = records[held].get_number({"DCSET", 4});
    double current_ka = 0;
    for (int iteration = 0; iteration < 4; ++iteration) {
      current_ka = solve_current_ka(
          line.header, outputs_mw[held] + compute_vsc_loss_mw(records[held], current_ka),
          voltage_kv, -line.header.get_number({"RDC", 3}));
    }
    outputs_mw[1 - held] =
        -voltage_kv * current_ka - compute_vsc_loss_mw(records[1 - held], current_ka);
  }
  for (const std::size_t end : {0, 1}) {
    add_converter(
        reader, line, records[end], outputs_mw[end],
        read_vsc_reactive_data(records[end], find_converter_bus(reader, line, records[end]),
                               outputs_mw[end]));
  }
}

/// Solves the DC network for the converters' currents. Each pole is a network of its own, in which
/// one converter holds the voltage and takes the balance. Returns each converter's kV and kA.
std::vector<std::pair<double, double>> solve_dc_network(const DcLine& line,
                                                        std::span<const PsseRecord> converters,
                                                        std::span<const PsseRecord> buses,
                                                        std::span<const PsseRecord> links) {
  const auto find_bus = [&](const PsseRecord& record, PsseField field, PsseField bus_field) {
    const double number = std::abs(record.get_number(field));
    const auto bus = std::ranges::find(
        buses, number, [&](const PsseRecord& item) { return item.get_number(bus_field, 0); });
    if (bus == buses.end()) {
      record.throw_error(field, "which no DC bus of the line has");
    }
    if (bus->get_number({"IDC2", 6}, 0) != 0) {
      bus->throw_error(
          {"IDC2", 6},
          "but converters in series are not modelled; write each pole as a line of its own");
    }
    return bus - buses.begin();
  };
  const auto size = std::ssize(buses);
  Eigen::MatrixXd conductances = Eigen::MatrixXd::Zero(size, size);
  for (const PsseRecord& link : links) {
    const std::array ends = {find_bus(link, {"IDC", 1}, {"IDC", 1}),
                             find_bus(link, {"JDC", 2}, {"IDC", 1})};
    conductances(ends, ends) +=
        Eigen::Matrix2d{{1, -1}, {-1, 1}} / std::max(link.get_number({"RDC", 5}), 1e-6);
  }
  Eigen::MatrixXd equations = conductances;
  std::vector<Eigen::Index> indices;
  std::vector<bool> holds_voltage;
  for (const PsseRecord& converter : converters) {
    indices.push_back(find_bus(converter, {"IB", 1}, {"IB", 2}));
    const double number = converter.get_number({"IB", 1});
    holds_voltage.push_back(number == line.header.get_number({"VCONV", 6}) ||
                            number == line.header.get_number({"VCONVN", 8}, 0));
    if (holds_voltage.back()) {
      equations.row(indices.back()) = Eigen::RowVectorXd::Unit(size, indices.back());
    }
  }
  const Eigen::FullPivLU<Eigen::MatrixXd> factors(equations);
  if (!factors.isInvertible()) {
    line.header.throw_error("a DC bus has no link to the converter that holds the voltage");
  }
  // The first pass has no currents.
  Eigen::VectorXd voltages = Eigen::VectorXd::Constant(size, HUGE_VAL);
  for (int iteration = 0; iteration < 30; ++iteration) {
    Eigen::VectorXd sources = Eigen::VectorXd::Zero(size);
    for (std::size_t index = 0; index < converters.size(); ++index) {
      const double demand = converters[index].get_number({"SETVL", 13});
      sources[indices[index]] +=
          holds_voltage[index]
              ? std::abs(demand)
              : demand / (line.mode == 1 ? voltages[indices[index]] : amperes_per_ka);
    }
    voltages = factors.solve(sources);
    if (!(voltages.array() > 0).all()) {
      line.header.throw_error("its DC network cannot carry the converters' SETVL");
    }
  }
  std::vector<std::pair<double, double>> results;
  results.reserve(indices.size());
  for (const Eigen::Index index : indices) {
    results.emplace_back(voltages[index], conductances.row(index).dot(voltages));
  }
  return results;
}

void read_multi_terminal_line(RawReader& reader, const RawElement& element) {
  constexpr int max_count = 100;
  const DcLine line = start_dc_line(reader, element, 'N', {"MDC", 5});
  std::vector<PsseRecord> records;
  for (const PsseLine& text : std::span(element.lines).subspan(1)) {
    records.emplace_back(text, line.header.get_element());
  }
  const std::size_t converter_count = line.header.get_integer({"NCONV", 2}, 1, max_count);
  const std::size_t bus_count = line.header.get_integer({"NDCBS", 3}, 1, max_count);
  const std::span<const PsseRecord> all(records);
  std::vector<std::pair<double, double>> results(converter_count);
  if (line.mode != 0) {
    results =
        solve_dc_network(line, all.first(converter_count), all.subspan(converter_count, bus_count),
                         all.subspan(converter_count + bus_count));
  }
  for (std::size_t index = 0; index < converter_count; ++index) {
    add_bridge(reader, line, records[index], results[index].first, results[index].second);
  }
}

}  // namespace

void read_raw_dc_lines(RawReader& reader) {
  for (const RawElement& element : reader.file.get_elements(RawSection::two_terminal_dc)) {
    read_two_terminal_line(reader, element);
  }
  for (const RawElement& element : reader.file.get_elements(RawSection::vsc_dc)) {
    read_vsc_line(reader, element);
  }
  for (const RawElement& element : reader.file.get_elements(RawSection::multi_terminal_dc)) {
    read_multi_terminal_line(reader, element);
  }
  // A line whose converter is disconnected carries nothing.
  std::vector<Generator>& generators = reader.result.generators;
  NoteItems items;
  for (const std::vector<std::uint32_t>& terminals : reader.result.dc_lines) {
    const bool is_complete = std::ranges::all_of(
        terminals, [&](std::uint32_t terminal) { return generators[terminal].is_in_service; });
    for (const std::uint32_t terminal : terminals) {
      generators[terminal].is_in_service = is_complete;
      items.push_back(fmt::format("{}: {:.1f} MW{}", generators[terminal].asset_key,
                                  generators[terminal].output_mw,
                                  is_complete ? "" : ", out of service"));
    }
  }
  add_itemized_note(reader.result.notes,
                    "Derived: the converters' injections, from their schedules", items);
}

}  // namespace ras
