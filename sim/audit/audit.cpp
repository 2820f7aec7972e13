#include "sim/audit/audit.hpp"

#include "base/files.hpp"
#include "grid/grid_file.hpp"
#include "sim/audit/promise_checks.hpp"
#include "sim/audit/summary.hpp"

namespace ras::sim {
namespace audit {
namespace {

/// A record that is missing would otherwise switch its checks off.
void check_completeness(const Audit& audit) {
  constexpr std::string_view rule = "run complete";
  const RunRecords& run = audit.run;
  for (const auto& failure : run.description.value("failures", nlohmann::json::array())) {
    audit.findings.check(rule, false, "{}", failure.get<std::string>());
  }
  // The controllers survive an exception, but the work that it interrupted is missing.
  audit.findings.check(rule, !run.alarms.contains("computation_failed"),
                       "a controller raised the alarm computation_failed");
  std::set<const Loss*> solved_losses;
  for (const Outcome& outcome : run.outcomes) {
    solved_losses.insert(outcome.losses.begin(), outcome.losses.end());
  }
  for (const Loss& loss : run.losses) {
    if (loss.is_unloaded) {
      continue;
    }
    audit.findings.check(rule, loss.floors.size() == run.grid.substations.size(),
                         "paths.jsonl has {} of {} substations for event {}", loss.floors.size(),
                         run.grid.substations.size(), loss.name);
    audit.findings.check(rule, loss.is_recovery() || solved_losses.contains(&loss),
                         "physics.jsonl lacks event {}", loss.name);
  }
  for (const std::string& id : run.undetected_event_ids) {
    audit.findings.check(rule, false, "detections.jsonl lacks event {}", id);
  }
}

}  // namespace

RunRecords read_run_records(const std::filesystem::path& directory) {
  const auto read_files = [&](const std::string& kind, const RecordHandler& handle) {
    if (kind == "run") {
      read_json_file(directory / "run.json", handle);
    } else if (kind == "tables" || kind == "defaults") {
      std::error_code ignored;
      for (const auto& file : std::filesystem::directory_iterator(directory / "tables", ignored)) {
        if (file.path().stem().string().starts_with("0.") == (kind == "defaults")) {
          read_json_file(file.path(), handle);
        }
      }
    } else if (const auto path = directory / (kind + ".jsonl");
               (kind != "drops" && kind != "actuators" && kind != "log") || exists(path)) {
      read_json_lines(path, handle);
    }
  };
  return read_run_records(load_grid(directory / "grid.json"), read_files);
}

void Audit::count_miss(const Loss& loss, NodeId node, Duration deadline,
                       std::optional<TimePoint> result_time) const {
  std::vector<NodeId> nodes = loss.detectors;
  nodes.push_back(node);
  findings.late_count += result_time ? 1 : 0;
  findings.stalled_count +=
      run.stalls.explains_miss(nodes, {loss.time, loss.time + deadline}, result_time) ? 1 : 0;
}

Findings check_promises(const RunRecords& run) {
  Findings findings;
  findings.physical_outcome = run.physical_outcome;
  std::vector<ExpectedShed> sheds = compute_expected_sheds(run);
  assign_replacements(run, sheds);
  for (const auto check : {check_versions, check_trip_deadlines, check_reports, check_commands,
                           check_shed_totals, check_makeups, check_relief, check_degraded_operation,
                           check_default_sheds, check_history, check_unit_history, check_run_downs,
                           check_outcomes, check_overfrequency, check_frequency_loop, check_units,
                           check_warnings, check_expectations, check_completeness}) {
    check({run, sheds, findings});
  }
  return findings;
}

}  // namespace audit

AuditResult audit_run(const std::filesystem::path& directory) {
  constexpr std::size_t max_printed_violation_count = 10;
  const audit::RunRecords run = audit::read_run_records(directory);
  const audit::Findings findings = audit::check_promises(run);
  const nlohmann::ordered_json summary = audit::make_summary(run, findings);
  write_file_durably(directory / "summary.json", as_byte_view(summary.dump(1) + "\n"));
  write_file_durably(directory / "summary.txt",
                     as_byte_view(audit::format_summary(summary, run.physical_outcome,
                                                        audit::Findings::max_message_count)));
  return {
      .has_passed = findings.violation_count == 0,
      .is_explained_by_stalls = findings.stalled_count == findings.violation_count,
      .text = audit::format_summary(summary, run.physical_outcome, max_printed_violation_count)};
}

}  // namespace ras::sim
