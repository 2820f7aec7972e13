#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <complex>

#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

using Power = std::complex<double>;

constexpr double induction_power_factor = 0.85;
constexpr double default_limit = 9999;
constexpr double max_reactive_mvar = 1e9;

/// kind is empty for a load, so that its key is the bus number and the ID.
void add_load(GridCase& result, const RawBusElement& item, std::string_view kind, Power power,
              bool is_in_service) {
  power = is_in_service && item.connection.is_closed ? power : 0;
  result.loads.push_back(
      {.bus = item.connection.bus,
       .load_mw = power.real(),
       .name = fmt::format("{} {}", kind.empty() ? "load" : kind, item.id),
       .asset_key =
           kind.empty() ? item.get_key() : fmt::format("{}_{}_{}", item.bus_number, kind, item.id),
       .is_sheddable = kind != "shunt"});
  result.ac.buses[item.connection.bus].load_mw += power.real();
  result.ac.buses[item.connection.bus].load_mvar += power.imag();
}

void read_loads(RawReader& reader) {
  NoteItems converted;
  for (const RawElement& element : reader.file.get_elements(RawSection::load)) {
    const RawBusElement item = reader.read_bus_element(element, 'L');
    const auto read_power = [&](std::string_view active, std::string_view reactive,
                                std::size_t position) {
      return Power(item.record.get_number({active, position}, 0),
                   item.record.get_number({reactive, position + 1}, 0));
    };
    const double voltage_pu = item.connection.voltage_pu;
    // YQ is negative for an inductive load.
    const Power dependent = voltage_pu * (read_power("IP", "IQ", 8) +
                                          voltage_pu * std::conj(read_power("YP", "YQ", 10)));
    Power power = read_power("PL", "QL", 6) + dependent;
    if (reader.file.version >= 34 && item.record.get_integer({"DGENF", 17}, 0, 1, 0) == 1) {
      power -= read_power("DGENP", "DGENQ", 15);
    }
    add_load(reader.result, item, "", power, item.record.get_status({"STATUS", 3}));
    if (dependent != 0.0) {
      converted.push_back(
          fmt::format("load {}: {:.1f} MW at {} pu", item.get_key(), dependent.real(), voltage_pu));
    }
  }
  add_itemized_note(reader.result.notes,
                    "Changed: constant current and admittance become constant power, at the "
                    "stored voltage",
                    converted);
}

void read_shunts(RawReader& reader) {
  for (const RawElement& element : reader.file.get_elements(RawSection::fixed_shunt)) {
    const RawBusElement item = reader.read_bus_element(element, 'F');
    const bool is_in_service = item.record.get_status({"STATUS", 3}) && item.connection.is_closed;
    const double loss_mw = item.record.get_number({"GL", 4}, 0);
    if (loss_mw != 0) {
      add_load(reader.result, item, "shunt", loss_mw, is_in_service);
    }
    if (is_in_service) {
      AcBus& bus = reader.result.ac.buses[item.connection.bus];
      bus.shunt_mw += loss_mw;
      bus.shunt_mvar += item.record.get_number({"BL", 5}, 0);
    }
  }
  for (const RawElement& element : reader.file.get_elements(RawSection::switched_shunt)) {
    PsseRecord record = element.read_record();
    const int number = reader.buses.read_number(record, {"I", 1});
    const std::string id = reader.file.version >= 35 ? record.get_id({"ID", 2}) : "1";
    record.identify_element(fmt::format("{}_{}", number, id));
    const RawConnection connection = reader.buses.find_connection({number, 'S', id});
    if (record.get_status(reader.file.shift_field({"STAT", 4})) && connection.is_closed) {
      reader.result.ac.buses[connection.bus].shunt_mvar +=
          record.get_number(reader.file.shift_field({"BINIT", 10}, 2), 0);
    }
  }
}

void read_induction_machines(RawReader& reader) {
  NoteItems items;
  for (const RawElement& element : reader.file.get_elements(RawSection::induction_machine)) {
    const RawBusElement item = reader.read_bus_element(element, 'I');
    const double power_mw = item.record.get_number({"PSET", 14});
    const double reactive_mvar = std::abs(power_mw) * std::tan(std::acos(induction_power_factor));
    add_load(reader.result, item, "motor", {power_mw, reactive_mvar},
             item.record.get_status({"STAT", 3}));
    items.push_back(fmt::format("{}: {} MW", item.record.get_element(), power_mw));
  }
  add_itemized_note(reader.result.notes,
                    fmt::format("Changed: induction machines become loads of PSET, at a power "
                                "factor of {}",
                                induction_power_factor),
                    items);
}

/// control_mode is WMOD: with 2 the limits follow from the power factor, and with 3 the output.
AcGenerator read_reactive_limits(const PsseRecord& record, int control_mode,
                                 PsseField factor_field) {
  if (control_mode == 2 || control_mode == 3) {
    const double factor = record.get_number(factor_field, 1);
    if (factor == 0 || std::abs(factor) > 1) {
      record.throw_error(factor_field, "but must be a power factor");
    }
    const double mvar = record.get_number({"PG", 3}, 0) * std::sqrt(1 - factor * factor) / factor;
    return control_mode == 3 ? AcGenerator{0, mvar, mvar}
                             : AcGenerator{0, -std::abs(mvar), std::abs(mvar)};
  }
  const auto read_limit = [&](PsseField field, double fallback) {
    return std::clamp(record.get_limit(field, fallback), -max_reactive_mvar, max_reactive_mvar);
  };
  const AcGenerator data{0, read_limit({"QB", 6}, -default_limit),
                         read_limit({"QT", 5}, default_limit)};
  if (data.min_mvar > data.max_mvar) {
    record.throw_error({"QB", 6}, fmt::format("but must be at most QT, {}", data.max_mvar));
  }
  return data;
}

}  // namespace

void read_raw_loads(RawReader& reader) {
  read_loads(reader);
  read_shunts(reader);
  read_induction_machines(reader);
}

void read_raw_machines(RawReader& reader, CaseLimits& limits) {
  const RawFile& file = reader.file;
  NoteItems remote_units;
  NoteItems unregulated_units;
  for (const RawElement& element : file.get_elements(RawSection::generator)) {
    const RawBusElement item = reader.read_bus_element(element, 'M');
    const PsseRecord& record = item.record;
    const int control_mode = record.get_integer(file.shift_field({"WMOD", 27}, 2), 0, 4, 0);
    AcGenerator data = read_reactive_limits(record, control_mode, file.shift_field({"WPF", 28}, 2));
    const double regulated_number = record.get_number({"IREG", 8}, 0);
    const bool is_remote = regulated_number != 0 && regulated_number != item.bus_number;
    const bool is_switched_on =
        record.get_status(file.shift_field({"STAT", 15})) && item.connection.is_closed;
    // PSS/E counts a machine only at a bus of type 2 or 3.
    const bool is_regulated = reader.result.buses[item.connection.bus].is_regulated;
    if (!is_regulated) {
      data.min_mvar = data.max_mvar =
          std::clamp(record.get_number({"QG", 4}, 0), data.min_mvar, data.max_mvar);
    } else if (control_mode != 3) {
      data.voltage_pu = is_remote ? item.connection.voltage_pu : record.get_number({"VS", 7}, 1);
    }
    const double base_mva = record.get_limit(file.shift_field({"MBASE", 9}), file.base_mva);
    const std::uint32_t index = reader.result.add_generator(
        {.bus = item.connection.bus,
         .output_mw = record.get_number({"PG", 3}, 0),
         .is_in_service = is_switched_on && is_regulated,
         .asset_key = item.get_key()},
        {.base_mva = base_mva,
         .is_synchronous = control_mode == 0,
         .can_raise_output =
             file.version < 35 || record.get_integer({"BASLOD", 20}, 0, 3, 0) % 3 == 0},
        data);
    limits.set_output_limits({record.get_limit(file.shift_field({"PT", 17}), default_limit),
                              record.get_limit(file.shift_field({"PB", 18}), -default_limit),
                              base_mva});
    if (is_switched_on && (is_remote || !is_regulated)) {
      (is_regulated ? remote_units : unregulated_units)
          .push_back(reader.result.describe_generator(index));
    }
  }
  add_itemized_note(
      reader.result.notes,
      "Changed: units that regulate a remote bus hold the stored voltage of their own",
      remote_units);
  add_itemized_note(reader.result.notes,
                    "Changed: units at a bus of type 1 are out of service, whatever their STAT",
                    unregulated_units);
}

}  // namespace ras
