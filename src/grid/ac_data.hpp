#pragma once

// What an AC power flow needs beyond the DC model, in MATPOWER's conventions. Impedances are per
// unit on GridModel::base_mva. Each vector has one element for each of the model's.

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

struct AcBranch {
  double resistance_pu = 0;
  /// The total over both ends.
  double charging_pu = 0;
  /// At the from end. Branch::reactance_pu is the series reactance times this.
  double tap_ratio = 1;

  RAS_FIELDS(resistance_pu, charging_pu, tap_ratio)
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
