#pragma once

// A power flow case as the readers of all formats deliver it, with bus numbers resolved to indices.

#include <map>
#include <optional>
#include <span>
#include <string_view>

#include "grid/ac_data.hpp"
#include "grid/grid_model.hpp"

namespace ras {

struct CaseBus {
  /// "Bus", its number, and its name if the case has one.
  std::string name;
  /// 0 for the star point of a transformer. The sections of a split bus have the same number.
  double number = 0;
  std::string asset_key;
  double base_kv = 0;
  double area = 0;
  double zone = 0;
  /// Empty unless the case states it.
  std::string substation;
  bool is_isolated = false;
  bool is_reference = false;
  /// Whether its type makes its units hold their voltage.
  bool is_regulated = false;
};

struct CaseLoad {
  BusIndex bus = 0;
  /// 0 if it is out of service.
  double load_mw = 0;
  /// Both are empty if the case has only the sum of each bus's loads.
  std::string name;
  std::string asset_key;
  /// False for a shunt's losses.
  bool is_sheddable = true;
};

/// What a case states about a generator beyond the model's members.
struct CaseMachine {
  double min_output_mw = 0;
  /// The base of its dynamic data; 0 if it can have none.
  double base_mva = 0;
  /// False for one that is connected through a converter.
  bool is_synchronous = true;
  bool can_raise_output = true;
};

/// One kind of change or omission, with the elements that it applies to.
using NoteItems = std::vector<std::string>;

struct GridCase {
  double base_mva = 100;
  std::optional<double> nominal_hz;
  std::vector<CaseBus> buses;
  std::vector<CaseLoad> loads;
  /// In the order of the file. reactance_pu may be 0.
  std::vector<Branch> branches;
  /// By branch: whether it is a transformer or a coupler, and so within one substation.
  std::vector<bool> is_internal;
  /// The units in the order of the file, then the converters. No dynamics are set.
  std::vector<Generator> generators;
  /// By generator.
  std::vector<CaseMachine> machines;
  /// The generators that are the terminals of each DC line.
  std::vector<std::vector<std::uint32_t>> dc_lines;
  AcData ac;
  /// By number, where the case has them.
  std::map<double, std::string> zone_names;
  std::map<double, std::string> area_names;
  /// Whether a register has set the zones, so that they hold even if there is only one.
  bool has_registered_zones = false;
  /// What the reader has changed or ignored; see ImportedGrid::notes.
  std::vector<std::string> notes;

  /// Such as "mpc.branch row 3 (Bus 1 - Bus 2)" or "branch 1_2_1 (Bus 1 - Bus 2)".
  std::string describe_branch(std::size_t index) const;
  std::string describe_generator(std::size_t index) const;

  /// Raises the capacity to the output, and takes a generator at an isolated bus out of service.
  std::uint32_t add_generator(Generator generator, const CaseMachine& machine = {},
                              const AcGenerator& data = {});
  /// Takes a branch at an isolated bus out of service.
  void add_branch(Branch branch, const AcBranch& data, bool is_within_substation);
};

/// Adds one note with an indented line for each item, unless there is none.
void add_itemized_note(std::vector<std::string>& notes, std::string_view summary,
                       const NoteItems& items);

}  // namespace ras
