#pragma once

// The outcome of one AC check, and its use in a table of the same or a later state.

#include "arming/calculation/compute_table.hpp"
#include "arming/estimation/operating_point.hpp"

namespace ras {

/// As the members of ContingencyDetails, but in MVA.
struct AcAdvice {
  std::vector<BranchOverload> overloads;
  std::vector<GeneratorChange> generator_changes;
};

struct AcFindings {
  /// The state that was checked. If it is absent, every finding is stale.
  std::optional<OperatingPoint> point;
  AcCorrections corrections;
  /// The same, and for each entry that has passed with no correction, the relief that it must keep
  /// in order to pass. Otherwise a table removes feeders that only the AC solution still needs. It
  /// applies until something switches.
  std::optional<AcCorrections> guarded_corrections;
  /// By contingency, for the entries of corrections.checked_entries.
  std::vector<AcFinding> singles;
  std::map<ContingencyId, AcAdvice> advice;
  /// The pairs that are most likely to fail in AC, and those that have although they pass in DC.
  std::vector<ContingencySet> suspect_pairs;
  std::map<ContingencySet, AcResult> failed_pairs;
  /// About the intact grid.
  std::vector<ArmingAlarm> alarms;
};

/// What a controller with no check of its own can take from a table: its limits, its alarms, its
/// units, and for each corrected entry, the requirement to shed as much at the same buses.
AcFindings inherit_ac_findings(const GridModel& model, const ComputedTable& computed);

void alarm_failed_pairs(const GridModel& model, const std::map<ContingencySet, AcResult>& pairs,
                        TableDetails& details);

/// compute_table with the findings' corrections. It alarms the sets that have failed, and marks
/// each finding that is not of this table's entry and state as stale. It solves no AC power flow.
ComputedTable compute_corrected_table(const GridModel& model, const GridSnapshot& snapshot,
                                      const Settings& settings, ComputeOptions options,
                                      const AcFindings& findings);

}  // namespace ras
