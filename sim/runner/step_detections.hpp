#pragma once

// The lines of detections.jsonl for a change that has no single instant.
//
// The plant states a run-down's course and the times of returns. The scheme chooses where to cut
// them into events, so each such event gets a line with its own time and powers. The audit checks
// those against the course: see sim/audit/run_down_checks.cpp.

#include <nlohmann/json.hpp>

#include "scheme/protocol/balance_step.hpp"

namespace ras::sim {

/// Replaces each run-down's line with one for each step that is reported during it, and adds one
/// for each report of a real return. steps are the lines of steps.jsonl, and each report's
/// detected_at is in true time. A run-down without a report keeps a line if it lost a third of its
/// power. The result is in time order.
std::vector<nlohmann::json> add_step_detections(std::vector<nlohmann::json> detections,
                                                const std::vector<nlohmann::json>& steps,
                                                std::vector<EventRecord> reports);

}  // namespace ras::sim
