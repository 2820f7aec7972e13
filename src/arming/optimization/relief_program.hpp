#pragma once

// A linear program on the full power flow of one topology, for the few cases that the compensation
// model does not cover. Branches become rows as they are found above their targets.

#include "grid/power_flow.hpp"

namespace ras {

/// A change of one bus's injection that the program may make, in any amount up to max_mw.
struct ReliefAction {
  BusIndex bus = 0;
  /// +1 raises the injection, and -1 lowers it.
  double direction = 1;
  double max_mw = 0;
  /// Of 1 MW; positive.
  double cost = 1;
};

struct ReliefProblem {
  std::vector<ReliefAction> actions;
  /// By branch: the flow before any action, and the largest magnitude that is allowed after them.
  std::vector<double> flows_mw;
  std::vector<double> targets_mw;
  /// The bounds on the net change of injection.
  double min_net_mw = 0;
  double max_net_mw = 0;
  /// An action counts for a branch only if it relieves it by this fraction of its amount.
  double min_relief = 0;
};

/// The fraction of the limit, but a branch that is within its limit may keep its flow.
double get_relief_target_mw(double flow_mw, double limit_mw, double fraction);

/// Returns the cheapest amount of each action, or nullopt if none meets every target.
std::optional<std::vector<double>> solve_relief_problem(const GridModel& model,
                                                        const PowerFlow& power_flow,
                                                        const ReliefProblem& problem);

}  // namespace ras
