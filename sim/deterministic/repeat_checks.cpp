// P4: a feeder trips at most once for an event.

#include <bit>

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

bool is_covered_by_then(const Trace& trace, const EventId& event, TimePoint time,
                        Duration clock_error) {
  return std::ranges::any_of(trace.tables, [&](const auto& entry) {
    const TableHeader& header = entry.second.header;
    return 2U * std::popcount(entry.second.holder_mask) > trace.numbering.controller_count &&
           entry.second.computed_at <= time && header.activation_time <= time + clock_error &&
           entry.second.covers_event(event);
  });
}

}  // namespace

void check_single_operation(const Analysis& analysis, Findings& findings) {
  struct FeederHistory {
    /// The events that have operated the breaker, with the time, since and before its last close.
    std::map<EventId, TimePoint> open_events;
    std::map<EventId, TimePoint> closed_events;
  };
  std::vector<FeederHistory> histories(analysis.trace.model->feeders.size());
  for (const CommandTrace& trace : analysis.trace.commands) {
    const BreakerCommand& command = trace.command;
    FeederHistory& history = histories[command.feeder];
    const NodeTrace& node = analysis.trace.get_feeder_node(command.feeder);
    if (command.action == BreakerAction::close && trace.has_operated) {
      // Round trips do not show a start-up error below the longest delay, so a node can keep one.
      const Duration clock_error = node.clock_quality.get_value(trace.time) == ClockQuality::exact
                                       ? limits::clock_tolerance
                                       : limits::max_delay;
      for (const auto& opening : history.open_events) {
        // If no controller has heard of the event, only the substation's memory refuses the close.
        if (!findings.assume("P4 closed episode",
                             node.started_at.get_value(trace.time) < opening.second)) {
          continue;
        }
        findings.check(
            "P4 closed episode",
            is_covered_by_then(analysis.trace, opening.first, trace.time, clock_error),
            [&] { return describe_command(trace) + " precedes a table that covers its event"; });
      }
      history.closed_events.merge(history.open_events);
    }
    if (!command.event) {
      continue;
    }
    const auto earlier = history.closed_events.find(*command.event);
    const bool is_first = earlier == history.closed_events.end();
    if (findings.assume("P4 single operation",
                        is_first || node.disk_lost_at.get_value(trace.time) < earlier->second ||
                            can_reject_replay(analysis.trace, node, *command.event, trace.time))) {
      findings.check("P4 single operation", is_first,
                     [&] { return describe_command(trace) + " follows a reclose"; });
    }
    if (trace.has_operated) {
      history.open_events.emplace(*command.event, trace.time);
    }
  }
}

}  // namespace ras::sim::deterministic
