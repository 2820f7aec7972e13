#include "sim/audit/audit.hpp"

#include <algorithm>

#include "common/files.hpp"
#include "sim/audit/json_records.hpp"
#include "sim/audit/promise_checks.hpp"
#include "sim/audit/summary.hpp"

namespace ras::sim {
namespace {

using audit::Findings;
using audit::Promise;
using audit::RunRecords;

constexpr std::size_t max_printed_violation_count = 10;

/// A record that is missing would otherwise switch its checks off.
void check_completeness(const RunRecords& run, Findings& findings) {
  for (const auto& failure : run.description.value("failures", nlohmann::json::array())) {
    findings.check(Promise::run, false, "{}", failure.get<std::string>());
  }
  for (const std::string& id : run.injected_event_ids) {
    findings.check(Promise::run, run.events.contains(id), "no relay detected event {}", id);
  }
  std::set<std::string> solved_ids;
  for (const audit::PhysicsRecord& record : run.physics) {
    solved_ids.insert(record.event_ids.begin(), record.event_ids.end());
  }
  for (const auto& [id, event] : run.events) {
    findings.check(Promise::run, event.floors.size() == run.grid.substations.size(),
                   "paths.jsonl has {} of {} substations for event {}", event.floors.size(),
                   run.grid.substations.size(), id);
    findings.check(Promise::run, solved_ids.contains(id), "physics.jsonl lacks event {}", id);
  }
}

void check_expectations(const RunRecords& run, const Expectations& expected, Findings& findings) {
  std::map<std::string, std::uint64_t> event_trip_counts;
  std::uint64_t largest_count = 0;
  std::uint64_t default_count = 0;
  for (const std::vector<audit::Command>& commands : run.commands) {
    for (const audit::Command& command : commands) {
      if (command.has_operated && !command.event_id.empty()) {
        largest_count = std::max(largest_count, ++event_trip_counts[command.event_id]);
        default_count += command.version == default_version ? 1 : 0;
      }
    }
  }
  if (const auto limit = expected.min_events) {
    findings.check(Promise::expect, run.events.size() >= *limit,
                   "min_events is {}, but there were {}", *limit, run.events.size());
  }
  if (const auto limit = expected.min_largest_event_trips) {
    findings.check(Promise::expect, largest_count >= *limit,
                   "min_largest_event_trips is {}, but the largest event had {}", *limit,
                   largest_count);
  }
  if (const auto limit = expected.max_default_trips) {
    findings.check(Promise::expect, default_count <= *limit,
                   "max_default_trips is {}, but there were {}", *limit, default_count);
  }
}

}  // namespace

AuditResult audit_run(const std::filesystem::path& directory, const Expectations& expectations) {
  const RunRecords run = audit::read_run_records(directory);
  Findings findings;
  const std::vector<audit::Episode> episodes = audit::analyze_episodes(run, findings);
  for (const auto check :
       {audit::check_versions, audit::check_trip_deadlines, audit::check_reports,
        audit::check_single_operation, audit::check_shed_totals, audit::check_degraded_operation,
        audit::check_durability, audit::check_trip_causes, audit::check_security}) {
    check({run, episodes, findings});
  }
  check_expectations(run, expectations, findings);
  check_completeness(run, findings);

  const nlohmann::ordered_json summary = audit::make_summary(run, findings);
  write_file_durably(directory / "summary.json", as_byte_view(summary.dump(1) + "\n"));
  write_file_durably(directory / "summary.txt",
                     as_byte_view(audit::format_summary(summary, Findings::max_message_count)));
  AuditResult result;
  result.has_passed = summary.at("passed");
  result.has_only_timing_violations = summary.at("has_only_timing_violations");
  result.is_explained_by_stalls = findings.stalled_count == findings.count_violations();
  result.text = audit::format_summary(summary, max_printed_violation_count);
  return result;
}

Expectations read_expectations(const std::filesystem::path& directory) {
  Expectations expectations;
  read_json_file(directory / "run.json", [&](const nlohmann::json& description) {
    const nlohmann::json expect = description.value("expect", nlohmann::json::object());
    expectations = {read_optional<std::uint64_t>(expect, "min_events"),
                    read_optional<std::uint64_t>(expect, "min_largest_event_trips"),
                    read_optional<std::uint64_t>(expect, "max_default_trips")};
  });
  return expectations;
}

}  // namespace ras::sim
