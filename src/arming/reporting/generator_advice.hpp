#pragma once

// Where no bounded shed cures an overload, the operator is told which generator change would.

#include "arming/estimation/grid_snapshot.hpp"
#include "arming/types/compute_options.hpp"
#include "arming/types/settings.hpp"
#include "grid/power_flow.hpp"

namespace ras {

/// By branch: the flow that the table's claims allow; infinite for an unrated branch. ac_limits_mw
/// is AcCorrections::branch_limits_mw, or empty.
std::vector<double> list_branch_limits_mw(const GridModel& model,
                                          std::span<const BaseOverload> base_overloads,
                                          std::span<const double> ac_limits_mw = {});

/// The few branches that are furthest above their limits, the worst first.
std::vector<BranchOverload> list_branch_overloads(std::span<const double> flows_mw,
                                                  std::span<const double> limits_mw);

/// The smallest balanced change of the generating units, each between 0 and its capacity, that
/// cures the overloads and any other in solution, and causes none. Empty if there is none. The
/// units that go down come first, and the larger changes first among each.
std::vector<GeneratorChange> plan_generator_changes(const GridModel& model,
                                                    const PowerFlow& power_flow,
                                                    const FlowSolution& solution,
                                                    std::span<const double> limits_mw,
                                                    std::span<const BranchOverload> overloads);

/// One sentence for operators; empty if there is no overload.
std::string describe_advice(const GridModel& model, std::span<const BranchOverload> overloads,
                            std::span<const GeneratorChange> changes);

/// Raises base_overload and shortfall from the finished details. A table with combinations also
/// gets the generator changes for them, except for advised_singles, which are in ascending order.
void report_shortfalls(const GridModel& model, const PowerFlow& power_flow,
                       const ComputeOptions& options, ComputedTable& computed,
                       std::span<const ContingencyId> advised_singles = {});

}  // namespace ras
