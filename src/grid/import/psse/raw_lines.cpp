#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "grid/import/psse/raw_reader.hpp"

namespace ras {
namespace {

/// PSS/E's default threshold for a branch with no impedance.
constexpr double max_coupler_reactance_pu = 1e-4;

void read_line(RawReader& reader, const RawElement& element, CaseLimits& limits) {
  PsseRecord record = element.read_record();
  Branch branch = reader.read_branch_ends(record, {"CKT", 3});
  const std::size_t name_count = reader.file.version >= 34 ? 1 : 0;
  if (name_count > 0 && record.is_number({"NAME", 7})) {
    record.throw_error({"NAME", 7}, "but must be in quotes; check REV in the header");
  }
  const std::size_t rating_count = reader.file.version >= 34 ? 12 : 3;
  const std::size_t position = 7 + name_count + rating_count;
  branch.reactance_pu = record.get_number({"X", 5});
  branch.is_in_service = record.get_status({"ST", position + 4}) && branch.is_in_service;
  AcBranch data{record.get_number({"R", 4}, 0), record.get_number({"B", 6}, 0)};
  const AcEndShunts shunts{
      record.get_number({"GI", position}, 0), record.get_number({"BI", position + 1}, 0),
      record.get_number({"GJ", position + 2}, 0), record.get_number({"BJ", position + 3}, 0)};
  if (shunts != AcEndShunts{}) {
    data.end_shunts = shunts;
  }
  const bool is_coupler =
      branch.reactance_pu == 0 ||
      (data.resistance_pu == 0 && std::abs(branch.reactance_pu) <= max_coupler_reactance_pu);
  reader.result.add_branch(std::move(branch), data, is_coupler);
  limits.set_rating(read_raw_ratings(record, 7 + name_count));
}

void read_switching_device(RawReader& reader, const RawElement& element, CaseLimits& limits) {
  PsseRecord record = element.read_record();
  Branch branch = reader.read_branch_ends(record, {"CKT", 3});
  branch.reactance_pu = record.get_number({"X", 4}, max_coupler_reactance_pu);
  // Status 2 is stuck closed.
  branch.is_in_service = record.get_integer({"STAT", 17}, 0, 2, 1) != 0 && branch.is_in_service;
  reader.result.add_branch(std::move(branch), {}, true);
  limits.set_rating(read_raw_ratings(record, 5));
}

}  // namespace

Branch RawReader::read_branch_ends(PsseRecord& record, PsseField circuit_field) {
  const int from_number = buses.read_number(record, {"I", 1});
  const int to_number = buses.read_number(record, {"J", 2});
  const std::string circuit = record.get_id(circuit_field);
  const auto [low, high] = std::minmax(from_number, to_number);
  std::string key = fmt::format("{}_{}_{}", low, high, circuit);
  // Tools that convert from formats without circuit IDs write the same one for each circuit.
  if (const std::size_t count = ++circuit_counts[key]; count > 1) {
    key += fmt::format("#{}", count);
    repeated_circuits.push_back(fmt::format("line {}: {}", record.get_line_number(), key));
  }
  record.identify_element(key);
  if (from_number == to_number) {
    record.throw_error("I and J are the same bus");
  }
  const RawConnection from = buses.find_connection({from_number, 'B', circuit, {to_number}});
  const RawConnection to = buses.find_connection({to_number, 'B', circuit, {from_number}});
  return {.from_bus = from.bus,
          .to_bus = to.bus,
          .is_in_service = from.is_closed && to.is_closed,
          .asset_key = key};
}

void read_raw_lines(RawReader& reader, CaseLimits& limits) {
  for (const RawElement& element : reader.file.get_elements(RawSection::branch)) {
    read_line(reader, element, limits);
  }
  for (const RawElement& element : reader.file.get_elements(RawSection::switching_device)) {
    read_switching_device(reader, element, limits);
  }
}

}  // namespace ras
