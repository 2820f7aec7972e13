#pragma once

// AC power flow of the main island, with fixed taps and shunts and a distributed slack.
//
// Reactive limits follow MATPOWER: every unit starts by holding its voltage, and those that exceed
// a limit in a solution stay at that limit in all later ones.

#include "grid/ac/ac_network.hpp"
#include "grid/power_flow.hpp"

namespace ras {

struct AcInputs {
  /// feeder_mw is 0 for an open feeder.
  AcInputs(const GridModel& model, const Topology& topology, std::span<const double> feeder_mw,
           std::span<const double> setpoint_mw);

  /// 1 is in service and 0 is out. A value between them scales the element, for a continuation.
  void set_service(const Contingency& contingency, double service);

  std::vector<double> bus_load_mw;
  std::vector<double> generator_mw;
  std::vector<double> branch_service;
  std::vector<double> generator_service;
};

struct AcSolution {
  /// By bus; 0 outside the main island.
  std::vector<Complex> voltages_pu;
  /// By bus: whether its units hold their voltage, and otherwise what they generate.
  std::vector<bool> holds_voltage;
  std::vector<double> generation_mvar;
  /// What the participating units generate beyond their setpoints.
  double slack_mw = 0;
  /// By branch: the power into its from end and its to end.
  std::vector<std::array<Complex, 2>> flows_mva;
  /// The voltages before any reactive limit applies, from which a similar state converges fastest.
  std::vector<Complex> unlimited_voltages_pu;

  double get_voltage_pu(BusIndex bus) const { return std::sqrt(std::norm(voltages_pu[bus])); }
  /// The end of the branch with the larger apparent power.
  std::size_t get_critical_end(std::uint32_t branch) const {
    return std::norm(flows_mva[branch][0]) >= std::norm(flows_mva[branch][1]) ? 0 : 1;
  }
  double get_apparent_mva(std::uint32_t branch) const {
    return std::sqrt(std::norm(flows_mva[branch][get_critical_end(branch)]));
  }
};

/// The model must have AC data and outlive this. Methods may be called from several threads.
class AcPowerFlow {
 public:
  /// It solves any topology of the model.
  explicit AcPowerFlow(const GridModel& model);

  /// Starts from a similar state's solution, or from the DC angles if start is null. Returns
  /// nullopt if Newton's method finds no solution within the reactive limits.
  std::optional<AcSolution> solve(const AcInputs& inputs, const AcSolution* start = nullptr) const;

  /// By bus, for each MW that is shed there at its power factor: the fall of the branch's MVA.
  std::vector<double> compute_branch_relief(const AcInputs& inputs, const AcSolution& solution,
                                            std::uint32_t branch) const;
  /// The same for the rise of one bus's voltage, in per unit.
  std::vector<double> compute_voltage_relief(const AcInputs& inputs, const AcSolution& solution,
                                             BusIndex bus) const;

 private:
  const GridModel& model_;
  AcNetwork network_;
};

}  // namespace ras
