#pragma once

// What an AC power flow needs beyond the DC model, in MATPOWER's conventions. Impedances are per
// unit on GridModel::base_mva. Each vector has one element for each of the model's.

#include <optional>
#include <vector>

#include "base/fields.hpp"

namespace ras {

struct AcBus {
  /// The bus's feeders draw their load at this power factor. If load_mw is 0, load_mvar is fixed.
  double load_mw = 0;
  double load_mvar = 0;
  /// The part of load_mw that is a conductance, at 1 pu.
  double shunt_mw = 0;
  /// Injected at 1 pu.
  double shunt_mvar = 0;

  RAS_FIELDS(load_mw, load_mvar, shunt_mw, shunt_mvar)
};

/// The admittances to ground at a branch's buses that are switched with it, such as line reactors
/// and a transformer's magnetizing admittance.
struct AcEndShunts {
  double from_conductance_pu = 0;
  double from_susceptance_pu = 0;
  double to_conductance_pu = 0;
  double to_susceptance_pu = 0;

  bool operator==(const AcEndShunts&) const = default;
  RAS_FIELDS(from_conductance_pu, from_susceptance_pu, to_conductance_pu, to_susceptance_pu)
};

struct AcBranch {
  double resistance_pu = 0;
  /// The total over both ends.
  double charging_pu = 0;
  /// At the from end. Branch::reactance_pu is the series reactance times this.
  double tap_ratio = 1;
  std::optional<AcEndShunts> end_shunts;

  static constexpr std::size_t min_field_count = 3;
  RAS_FIELDS(resistance_pu, charging_pu, tap_ratio, end_shunts)
};

struct AcGenerator {
  /// The voltage that it holds at its bus, within the reactive limits. With 0, it injects min_mvar.
  double voltage_pu = 0;
  double min_mvar = 0;
  double max_mvar = 0;

  RAS_FIELDS(voltage_pu, min_mvar, max_mvar)
};

struct AcData {
  /// A contingency must not take a bus below this.
  double min_voltage_pu = 0.9;
  std::vector<AcBus> buses;
  std::vector<AcBranch> branches;
  std::vector<AcGenerator> generators;

  RAS_FIELDS(min_voltage_pu, buses, branches, generators)
};

}  // namespace ras
