#include "sim/deterministic/checkers.hpp"

#include "sim/deterministic/scheduler.hpp"

namespace ras::sim::deterministic {

std::string describe_command(const CommandTrace& trace) {
  const BreakerCommand& command = trace.command;
  if (command.action == BreakerAction::close) {
    return fmt::format("close of feeder {} at {:.6f}", command.feeder, to_run_seconds(trace.time));
  }
  return fmt::format("{} trip of feeder {} at {:.6f} (event {}, version {})",
                     to_string(command.cause), command.feeder, to_run_seconds(trace.time),
                     command.event ? to_string(*command.event) : "none", command.version);
}

std::string describe_event(const DetectionTrace& detection) {
  return fmt::format("event {} at {:.6f}", to_string(detection.id), to_run_seconds(detection.time));
}

Findings check_promises(const Analysis& analysis) {
  Findings findings;
  for (const auto check :
       {check_versions, check_trip_deadlines, check_reports, check_single_operation,
        check_total_shed, check_makeup, check_restored_feeders, check_degraded_operation,
        check_durability, check_security, check_alarms}) {
    check(analysis, findings);
  }
  return findings;
}

}  // namespace ras::sim::deterministic
