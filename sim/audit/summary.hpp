#pragma once

#include "sim/audit/findings.hpp"
#include "sim/audit/run_records.hpp"

namespace ras::sim::audit {

/// The content of summary.json.
nlohmann::ordered_json make_summary(const RunRecords& run, const Findings& findings);

/// Lists at most max_violation_count violations of each promise.
std::string format_summary(const nlohmann::ordered_json& summary, const PhysicalOutcome& outcome,
                           std::size_t max_violation_count);

}  // namespace ras::sim::audit
