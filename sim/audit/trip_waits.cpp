#include "sim/audit/trip_waits.hpp"

#include <ranges>

namespace ras::sim::audit {
namespace {

/// A substation logs a wait after it has sent the commands.
constexpr Duration max_log_delay = 5ms;

/// The last of the lines within the interval that is_match accepts, or nullptr.
const LoggedWait* find_last_wait(const RunRecords& run, Interval interval, const auto& is_match) {
  const LoggedWait* last = nullptr;
  for (const LoggedWait& wait : run.logged_waits) {
    if (wait.time >= interval.from && wait.time <= interval.to && is_match(wait) &&
        (last == nullptr || wait.time > last->time)) {
      last = &wait;
    }
  }
  return last;
}

bool has_dropped_copy(const Loss& loss, NodeId node, TimePoint before) {
  const auto drops = loss.drops.find(node);
  return drops != loss.drops.end() &&
         std::ranges::any_of(drops->second, [&](const DroppedCopies& copies) {
           return std::ranges::any_of(copies.due_times,
                                      [&](TimePoint due) { return due < before; });
         });
}

/// Whether one of the loss's detectors logged its report only within the interval.
bool has_report_within(const RunRecords& run, const Loss& loss, Interval interval) {
  return std::ranges::any_of(run.logged_reports, [&](const LoggedReport& report) {
    return report.contingency == loss.contingency && report.time >= interval.from &&
           report.time <= interval.to;
  });
}

}  // namespace

Duration compute_overhead(const Loss& loss, const LossFigures& figures) {
  return *figures.latency - figures.max_floor - (loss.voted_at - loss.time);
}

// A cause must account for half of the overhead.
std::string find_wait_cause(const RunRecords& run, const Loss& loss, const LossFigures& figures) {
  const Duration min_duration = compute_overhead(loss, figures) / 2;
  const TimePoint commanded_at = loss.time + *figures.latency;
  const NodeId node = figures.last_substation;
  if (const LoggedWait* const wait =
          find_last_wait(run, {commanded_at - min_duration, commanded_at + max_log_delay},
                         [&](const LoggedWait& line) {
                           return line.node == node && line.duration >= min_duration;
                         })) {
    // The hold can be that of an earlier event.
    const LoggedWait* const hold =
        find_last_wait(run, {loss.time - run.trip_deadline, commanded_at},
                       [](const LoggedWait& line) { return line.node.role == Role::detector; });
    return wait->cause == "unknown_candidates" && hold != nullptr ? hold->cause : wait->cause;
  }
  std::vector<NodeId> nodes = loss.detectors;
  nodes.push_back(node);
  if (run.stalls.explains_miss(nodes, {loss.time, commanded_at - min_duration}, commanded_at)) {
    return "host_stall";
  }
  if (has_report_within(run, loss, {loss.voted_at + min_duration, commanded_at + max_log_delay})) {
    return "slow_detector";
  }
  return has_dropped_copy(loss, node, commanded_at - min_duration) ? "packet_loss" : "delivery";
}

}  // namespace ras::sim::audit
