// P5: an event after a restoration does not shed again for the restored ones.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// The coverage time of the substation's active table at a reclose.
TimePoint find_coverage_time(const Trace& trace, const NodeTrace& node, TimePoint closed_at) {
  TimePoint covered_until{};
  for (const TableReceipt& receipt : node.tables) {
    const TableHeader& header = trace.tables.at(receipt.table).header;
    if (receipt.time <= closed_at && receipt.is_certain &&
        header.activation_time <= closed_at + limits::clock_tolerance) {
      covered_until = std::max(covered_until, header.covered_until);
    }
  }
  return covered_until;
}

ContingencySet list_contingencies(const Trace& trace, TimePoint from, TimePoint to) {
  ContingencySet contingencies;
  for (const DetectionTrace& detection : trace.detections) {
    if (detection.time >= from && detection.time <= to) {
      contingencies.insert(detection.id.contingency);
    }
  }
  return contingencies;
}

/// Those that detectors had sent by the time, from tables no older than the restoration's.
ContingencySet list_standing_contingencies(const Trace& trace, TimePoint covered_until,
                                           TimePoint time) {
  ContingencySet contingencies;
  for (const auto& [event, copies] : trace.sent_copies) {
    for (const RecordCopy& copy : copies) {
      if (copy.time <= time && copy.record.open_since >= covered_until) {
        const auto& standing = copy.record.standing_contingencies;
        contingencies = unite_trips(contingencies, {standing.begin(), standing.end()});
      }
    }
  }
  return contingencies;
}

}  // namespace

void check_restored_feeders(const Analysis& analysis, Findings& findings) {
  const Trace& trace = analysis.trace;
  std::map<FeederId, TimePoint> close_times;
  for (const CommandTrace& entry : trace.commands) {
    const BreakerCommand& command = entry.command;
    if (command.action == BreakerAction::close && entry.has_operated) {
      close_times[command.feeder] = entry.time;
    }
    const auto close = close_times.find(command.feeder);
    const DetectionTrace* const detection =
        command.event ? analysis.find_detection(*command.event) : nullptr;
    if (close == close_times.end() || detection == nullptr || command.cause == TripCause::makeup ||
        detection->time <= close->second + limits::clock_tolerance) {
      continue;
    }
    const NodeTrace& node = trace.get_feeder_node(command.feeder);
    // An event that neither the leader nor the substation knew at the reclose keeps its episode
    // open.
    const TimePoint closed_at = close->second + limits::clock_tolerance;
    const TimePoint covered_until = find_coverage_time(trace, node, close->second);
    if (!findings.assume("P5 restored feeder",
                         node.disk_lost_at.get_value(entry.time) < close->second &&
                             list_contingencies(trace, covered_until, closed_at).empty())) {
      continue;
    }
    auto contingencies = list_contingencies(trace, closed_at, entry.time);
    if (command.version == default_version) {
      contingencies.merge(list_standing_contingencies(trace, covered_until, entry.time));
    }
    const auto is_selected_by = [&](const TableId& table) {
      return analysis.compute_entry(table, contingencies).test(command.feeder);
    };
    findings.check("P5 restored feeder",
                   std::ranges::any_of(analysis.list_tables(command.version), is_selected_by),
                   [&] { return describe_command(entry) + " is for a restored event"; });
  }
}

}  // namespace ras::sim::deterministic
