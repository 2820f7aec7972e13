#pragma once

// What the steps of parse_raw_case share.

#include "grid/import/case_placeholders.hpp"
#include "grid/import/psse/raw_buses.hpp"

namespace ras {

/// An element at one bus, whose record starts with the bus number.
struct RawBusElement {
  PsseRecord record;
  int bus_number = 0;
  std::string id;
  RawConnection connection;

  std::string get_key() const { return std::to_string(bus_number) + "_" + id; }
};

struct RawReader {
  const RawFile& file;
  GridCase& result;
  RawBuses buses{file, result};
  /// The line of each element, by its kind and key.
  std::unordered_map<std::string, std::size_t> defined_lines;
  std::unordered_map<std::string, std::size_t> circuit_counts;
  NoteItems repeated_circuits;

  /// Adds the key to the record's messages. Throws InputError if an earlier element has it.
  void define_element(PsseRecord& record, std::string_view kind, const std::string& key);
  /// type is that of a RawTerminal. The ID is the second field.
  RawBusElement read_bus_element(const RawElement& element, char type);
  /// A branch with the buses I and J and its key, in service unless a switch disconnects it.
  Branch read_branch_ends(PsseRecord& record, PsseField circuit_field);
};

/// RATE1 to RATE3 start at position.
std::array<StatedRating, 3> read_raw_ratings(const PsseRecord& record, std::size_t position);

/// Also the shunts and the induction machines.
void read_raw_loads(RawReader& reader);
void read_raw_machines(RawReader& reader, CaseLimits& limits);
/// Also the system switching devices.
void read_raw_lines(RawReader& reader, CaseLimits& limits);
void read_raw_transformers(RawReader& reader, CaseLimits& limits);
void read_raw_dc_lines(RawReader& reader);
void read_raw_facts_devices(RawReader& reader);

}  // namespace ras
