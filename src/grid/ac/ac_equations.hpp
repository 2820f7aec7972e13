#pragma once

// The power balance of each bus for one set of inputs, and Newton's method on it.
//
//   V[b] * conj((Y V)[b]) = generation[b] + slack_share[b] * slack - load[b]
//
// The Jacobian keeps one pattern. Where a bus holds its voltage, or is outside the main island,
// the equations that do not apply become rows of the identity.
//
// The angles are free up to a constant, so the Jacobian is singular. One bus's angle gets a term on
// its diagonal, and each step takes the slack that leaves this angle, and so that term, unchanged.

#include "grid/ac/ac_power_flow.hpp"

namespace ras {

class AcEquations {
 public:
  /// The arguments must outlive this.
  AcEquations(const GridModel& model, const AcNetwork& network, const AcInputs& inputs);

  /// See AcPowerFlow::solve. Leaves flows_mva empty.
  std::optional<AcSolution> solve(const AcSolution* start);

  /// By bus: the rise of a function of the unknowns for each MW that is shed there.
  std::vector<double> compute_shed_effects(const AcSolution& solution,
                                           std::vector<BlockValue> gradient);

 private:
  /// In per unit.
  struct BusTerms {
    bool is_energized = false;
    /// Without the reactive power of the units.
    Complex injection;
    /// The parts of each unit of its load that have constant power and constant impedance.
    Complex load_share = 1;
    double shunt_share = 0;
    double slack_share = 0;
    double min_reactive = 0;
    double max_reactive = 0;
    double voltage_setpoint = 0;
  };

  void add_branches(const AcInputs& inputs);
  void add_loads(const AcInputs& inputs);
  void add_generators(const AcInputs& inputs);
  /// The angles of the DC power flow, at 1 pu. Empty if that has no solution.
  std::vector<Complex> compute_dc_voltages();
  AcSolution make_start(std::span<const Complex> voltages_pu) const;
  /// Updates powers_ and mismatches_, and returns the largest mismatch.
  double compute_mismatches(const AcSolution& solution);
  bool factor_jacobian(const AcSolution& solution);
  /// Adds the term of the reference bus to blocks, which are those of factors_, and factors them.
  bool factor_blocks(std::span<Block> blocks);
  /// Replaces mismatches_ with the step of each bus, and returns that of the slack.
  double solve_step();
  void apply_newton_step(AcSolution& solution);
  bool run_newton(AcSolution& solution);
  /// Returns whether any bus has stopped holding its voltage.
  bool apply_reactive_limits(AcSolution& solution) const;

  const GridModel& model_;
  const AcNetwork& network_;
  const AcInputs& inputs_;
  BusIndex reference_bus_ = 0;
  std::vector<BusTerms> buses_;
  std::vector<Complex> admittances_;
  /// By bus: into the network.
  std::vector<Complex> powers_;
  std::vector<BlockValue> mismatches_;
  BlockLu factors_;
  /// By bus: its step for 1 pu of slack.
  std::vector<BlockValue> slack_steps_;
};

}  // namespace ras
