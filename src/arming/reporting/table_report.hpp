#pragma once

#include "arming/optimization/balance_constraint.hpp"
#include "arming/planning/combinations.hpp"
#include "arming/types/alarm_text.hpp"

namespace ras {

/// Fills the contingencies, the alarmed cases, the import and their alarms in details.
/// solution is the power flow of the state that details is for.
void report_table(const GridModel& model, const Settings& settings, const FlowSolution& solution,
                  const BalanceConstraint& balance, const DraftTable& draft,
                  const VerificationSummary& summary, TableDetails& details);

/// Raises flow_mismatch for the branches whose measured flow the model does not reproduce.
void report_flow_mismatches(const GridModel& model, const GridSnapshot& snapshot,
                            const FlowSolution& solution, std::vector<ArmingAlarm>& alarms);

}  // namespace ras
