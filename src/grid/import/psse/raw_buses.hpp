#pragma once

// The buses of a RAW file, and the bus that each element is connected to. In a node-breaker
// substation, open switches can split a bus into sections or disconnect an element.

#include <unordered_map>

#include "grid/import/grid_case.hpp"
#include "grid/import/psse/raw_file.hpp"

namespace ras {

/// An element's connection to a bus, as the terminal data of a substation name it.
struct RawTerminal {
  int bus_number = 0;
  /// PSS/E's letter, such as L for a load. B also stands for a two-winding transformer.
  char type = 0;
  std::string id;
  /// The element's other buses, in descending order; 0 where it has fewer.
  std::array<int, 2> other_numbers{};

  auto operator<=>(const RawTerminal&) const = default;
};

struct RawConnection {
  BusIndex bus = 0;
  bool is_closed = true;
  /// In the stored solution.
  double voltage_pu = 1;
};

class RawBuses {
 public:
  /// Adds the buses, with their substations, to the case.
  RawBuses(const RawFile& file, GridCase& grid_case);

  /// The number in the field, which is that of a bus of the file.
  int read_number(const PsseRecord& record, PsseField field) const;
  RawConnection find_connection(RawTerminal terminal) const;

 private:
  struct Node;
  using Nodes = std::map<int, Node>;

  void read_bus(const RawElement& element);
  void read_substation(const RawElement& element, const std::string& name);
  void read_switch(const PsseRecord& record, Nodes& nodes);
  RawTerminal read_terminal(const PsseRecord& record) const;
  void connect_terminals(Nodes& nodes);

  GridCase& case_;
  std::unordered_map<int, RawConnection> buses_;
  /// The terminals that a substation lists.
  std::map<RawTerminal, RawConnection> connections_;
  NoteItems split_buses_;
};

}  // namespace ras
