#pragma once

// One function for each promise; docs/audit.md states each check and each exception.

#include "sim/audit/episode_analysis.hpp"

namespace ras::sim::audit {

struct Audit {
  const RunRecords& run;
  const std::vector<Episode>& episodes;
  Findings& findings;
};

/// P1.
void check_versions(const Audit& audit);
/// P2.
void check_trip_deadlines(const Audit& audit);
/// P3.
void check_reports(const Audit& audit);
/// P4.
void check_single_operation(const Audit& audit);
/// P5.
void check_shed_totals(const Audit& audit);
/// P6.
void check_degraded_operation(const Audit& audit);
/// P7.
void check_durability(const Audit& audit);
/// P8.
void check_trip_causes(const Audit& audit);
void check_security(const Audit& audit);

}  // namespace ras::sim::audit
