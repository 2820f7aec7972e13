// A FACTS device's shunt element is a generator that holds a voltage. Its series element is a
// branch, or a pair of fixed injections if it holds the flow.

#include <fmt/core.h>

#include <algorithm>

#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

enum class FactsMode : std::uint8_t { out_of_service, constant_flow, bypassed, constant_impedance };

void read_facts_device(RawReader& reader, const RawElement& element) {
  GridCase& result = reader.result;
  PsseRecord record = element.read_record();
  const std::string name = record.get_id({"NAME", 1});
  reader.define_element(record, "A", name);
  const int code = record.get_integer({"MODE", 4}, 0, 8, 1);
  if (code > static_cast<int>(FactsMode::constant_impedance)) {
    record.throw_error({"MODE", 4},
                       "but a constant series voltage and an interline controller are not "
                       "modelled; use MODE 1 with the solved flow, or 3 with an impedance");
  }
  const auto mode = static_cast<FactsMode>(code);
  const int from_number = reader.buses.read_number(record, {"I", 2});
  const RawConnection from = reader.buses.find_connection({from_number, 'A', name});
  bool is_in_service = mode != FactsMode::out_of_service && from.is_closed;
  if (const double limit_mvar = record.get_number({"SHMX", 8}, 9999); limit_mvar > 0) {
    const double regulated = record.get_number({"FCREG", 20}, 0);
    const bool is_remote = regulated != 0 && regulated != from_number;
    result.add_generator({.bus = from.bus,
                          .is_in_service = is_in_service,
                          .asset_key = fmt::format("{}_STATCOM_{}", from_number, name)},
                         {},
                         {is_remote ? from.voltage_pu : record.get_positive({"VSET", 7}, 1),
                          -limit_mvar, limit_mvar});
  }
  if (record.get_number({"J", 3}, 0) == 0) {
    return;
  }
  const int to_number = reader.buses.read_number(record, {"J", 3});
  if (from_number == to_number) {
    record.throw_error("I and J are the same bus");
  }
  const RawConnection to = reader.buses.find_connection({to_number, 'A', name});
  is_in_service = is_in_service && to.is_closed;
  if (mode != FactsMode::constant_flow) {
    const auto read_impedance = [&](PsseField field) {
      return mode == FactsMode::constant_impedance ? record.get_number(field, 0) : 0;
    };
    const auto [low, high] = std::minmax(from_number, to_number);
    return result.add_branch({.from_bus = from.bus,
                              .to_bus = to.bus,
                              .reactance_pu = read_impedance({"SET2", 18}),
                              .is_in_service = is_in_service,
                              .asset_key = fmt::format("{}_{}_{}", low, high, name)},
                             {read_impedance({"SET1", 17})}, true);
  }
  const auto add_end = [&](BusIndex bus, int number, double sign) {
    const double output_mw = sign * record.get_number({"PDES", 5}, 0);
    const double output_mvar = sign * record.get_number({"QDES", 6}, 0);
    return result.add_generator({.bus = bus,
                                 .output_mw = output_mw,
                                 .is_interconnector = true,
                                 .is_in_service = is_in_service,
                                 .asset_key = fmt::format("{}_FACTS_{}", number, name)},
                                {}, {0, output_mvar, output_mvar});
  };
  result.dc_lines.push_back({add_end(from.bus, from_number, -1), add_end(to.bus, to_number, 1)});
}

}  // namespace

void read_raw_facts_devices(RawReader& reader) {
  for (const RawElement& element : reader.file.get_elements(RawSection::facts)) {
    read_facts_device(reader, element);
  }
}

}  // namespace ras
