#include "arming/ac/ac_advice.hpp"

#include "arming/analysis/entry_physics.hpp"
#include "arming/reporting/generator_advice.hpp"
#include "scheme/table/entry.hpp"

namespace ras {

AcAdvice plan_ac_advice(const AcStudy& study, const ComputedTable& computed,
                        ContingencyId contingency, std::vector<double> limits_mw) {
  constexpr int max_attempt_count = 6;
  const std::array contingencies = {contingency};
  const std::vector<FeederId> entry = get_test_entry(computed.table, contingency);
  const UnitSet units = get_test_units(computed.table.common, contingency);
  const EntryPhysics physics(study.get_model(), computed.details, contingencies, units);
  const FlowSolution dc_solution = physics.solve_after_shed(entry);

  AcAdvice advice;
  std::vector<BranchOverload> relieved;
  AcCase ac_case = study.solve_case(contingencies, entry, units);
  for (int attempt = 0;
       attempt < max_attempt_count && ac_case.result.verdict == AcVerdict::overload; ++attempt) {
    const std::uint32_t branch = ac_case.result.branch;
    const double flow_mva = ac_case.solution->get_apparent_mva(branch);
    const double excess_mva = flow_mva - study.get_limit_mva(branch);
    relieved.push_back({branch, float(flow_mva), float(excess_mva)});
    advice.overloads = {relieved.front()};
    limits_mw[branch] =
        std::min(limits_mw[branch], std::abs(dc_solution.branch_flow_mw[branch])) - excess_mva;
    if (limits_mw[branch] <= 0) {
      break;
    }
    std::vector<GeneratorChange> changes = plan_generator_changes(
        study.get_model(), physics.get_power_flow(), dc_solution, limits_mw, relieved);
    ac_case = study.solve_case(contingencies, entry, units, changes);
    if (ac_case.result.verdict == AcVerdict::secure) {
      advice.generator_changes = std::move(changes);
    }
  }
  return advice;
}

}  // namespace ras
