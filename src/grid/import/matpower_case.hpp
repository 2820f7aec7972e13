#pragma once

// The data of a MATPOWER case file, version 2, with bus numbers resolved to indices.

#include <string_view>

#include "grid/ac_data.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct MatpowerBus {
  /// "Bus", its number, and its bus_name if the case has one.
  std::string name;
  /// PD plus GS; 0 for an isolated bus.
  double load_mw = 0;
  double base_kv = 0;
  double area = 0;
  double zone = 0;
  bool is_isolated = false;
  bool is_reference = false;
  /// Whether its type makes its units hold their voltage.
  bool is_regulated = false;
};

struct MatpowerCase {
  double base_mva = 100;
  std::vector<MatpowerBus> buses;
  /// In the order of the file. reactance_pu may be 0.
  std::vector<Branch> branches;
  /// By branch.
  std::vector<bool> is_transformer;
  /// In the order of the file, then two interconnectors for each DC line. No dynamics are set.
  std::vector<Generator> generators;
  /// By generator.
  std::vector<double> min_output_mw;
  AcData ac;
  /// What the reader has changed or ignored; see ImportedGrid::notes.
  std::vector<std::string> notes;

  /// Such as "mpc.branch row 3 (Bus 1 - Bus 2)".
  std::string describe_branch(std::size_t index) const;
  std::string describe_generator(std::size_t index) const;
};

/// Adds one note with an indented line for each item, unless there is none.
void add_itemized_note(std::vector<std::string>& notes, std::string_view summary,
                       const std::vector<std::string>& items);

/// Throws InputError naming source_name and the line.
MatpowerCase parse_matpower_case(std::string_view text, std::string_view source_name);

}  // namespace ras
