// P2 and P4: every target trips in time, and only once.

#include <bit>

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// A detector has sent every copy that can meet the deadline on the longest path.
constexpr Duration sending_time = 20ms;
/// From a receipt to the breaker's command.
constexpr Duration processing_time = 1ms;

bool has_working_detector(const Trace& trace, const DetectionTrace& detection) {
  const std::uint32_t site = trace.model->contingencies[detection.id.contingency].detector_site;
  return std::ranges::any_of(std::array{2 * site, 2 * site + 1}, [&](std::uint32_t index) {
    return is_working(trace.get_node({Role::detector, index}), detection.time,
                      detection.time + sending_time, ClockQuality::wrong);
  });
}

/// An event with a working detector reaches each substation, unless the network drops a copy.
void check_delivery(const Trace& trace, const DetectionTrace& detection, SubstationId substation,
                    Findings& findings) {
  const NodeTrace& node = trace.get_node({Role::substation, substation});
  const TimePoint deadline = detection.time + limits::max_delay;
  const auto received = get_copies(node.received_copies, detection.id);
  const bool has_arrived = !received.empty() && received.front().time <= deadline;
  if (findings.assume("P2 delivery",
                      has_working_detector(trace, detection) &&
                          is_working(node, detection.time, deadline, ClockQuality::wrong) &&
                          (has_arrived || !node.lost_copies.contains(detection.id)))) {
    findings.check("P2 delivery", has_arrived, [&] {
      return fmt::format("{} did not reach substation {}", describe_event(detection), substation);
    });
  }
}

/// Whether the detector whose pin is the episode's had time to send a bitmap, and none was lost.
bool is_bitmap_due(const Trace& trace, const NodeTrace& node, const Prefix& prefix) {
  const TimePoint time = prefix.get_last_time();
  const auto has_sent_bitmap = [&](const RecordCopy& copy) {
    return copy.record.pin == prefix.get_pin() &&
           is_working(trace.get_node(copy.sender), time, time + sending_time, ClockQuality::exact);
  };
  return prefix.size() == 1 && !node.lost_copies.contains(prefix.get_last_id()) &&
         std::ranges::any_of(trace.sent_copies.at(prefix.get_last_id()), has_sent_bitmap);
}

/// What the substation must open by the deadline; nullopt outside the assumptions.
std::optional<FeederSet> find_due_targets(const Analysis& analysis, const NodeTrace& node,
                                          const Prefix& prefix) {
  const TimePoint time = prefix.get_last_time();
  const TimePoint heard_by = time + limits::trip_deadline - processing_time;
  if (!is_working(node, time, time + limits::trip_deadline, ClockQuality::estimated) ||
      !Analysis::knows_prefix(node, prefix, heard_by)) {
    return std::nullopt;
  }
  const Certainty has_fresh_table = holds_fresh_table(node, heard_by + processing_time, time);
  if (has_fresh_table == Certainty::no && time > node.started_at.get_value(time) + 2100ms) {
    return analysis.compute_common_default_entry(prefix);
  }
  if (holds_fresh_table(node, heard_by, time) != Certainty::yes) {
    return std::nullopt;
  }
  if (prefix.get_pin().version == default_version ||
      holds_table(node, prefix.get_pin(), heard_by) == Certainty::yes) {
    return analysis.compute_targets(prefix);
  }
  // Without the table, only the extra feeders of a combined entry may be late.
  if (!analysis.uses_default(prefix) && (Analysis::has_bitmap(node, prefix, heard_by) ||
                                         is_bitmap_due(analysis.trace, node, prefix))) {
    return analysis.compute_entry(prefix.get_pin(), {prefix.get_last_id().contingency});
  }
  return std::nullopt;
}

/// The feeders whose last command by the time was a trip since the start, or that were open.
FeederSet find_tripped_feeders(const Trace& trace, TimePoint start, TimePoint time) {
  FeederSet feeders = trace.open_feeders.get_value(time);
  const auto first = std::ranges::lower_bound(trace.commands, start, {}, &CommandTrace::time);
  for (auto command = first; command != trace.commands.end() && command->time <= time; ++command) {
    feeders[command->command.feeder] = command->command.action == BreakerAction::trip;
  }
  return feeders;
}

void check_targets(const Analysis& analysis, const Prefix& prefix, SubstationId substation,
                   Findings& findings) {
  const Trace& trace = analysis.trace;
  const auto targets =
      find_due_targets(analysis, trace.get_node({Role::substation, substation}), prefix);
  if (!findings.assume("P2 trip deadline", targets.has_value())) {
    return;
  }
  const TimePoint deadline = prefix.get_last_time() + limits::trip_deadline;
  auto missed = list_feeders(*targets & ~analysis.find_excluded_feeders(prefix, deadline) &
                             ~find_tripped_feeders(trace, prefix.get_first_time(), deadline));
  std::erase_if(missed, [&](FeederId feeder) {
    return trace.model->get_feeder_substation(feeder) != substation;
  });
  findings.check("P2 trip deadline", missed.empty(), [&] {
    return fmt::format("substation {} missed feeder {} for {}", substation, missed.front(),
                       describe_event(*prefix.back().detection));
  });
}

bool is_covered_by_then(const Trace& trace, const EventId& event, TimePoint time) {
  return std::ranges::any_of(trace.tables, [&](const auto& entry) {
    const TableHeader& header = entry.second.header;
    const auto count = header.covered_counts.find(event.contingency);
    return 2U * std::popcount(entry.second.holder_mask) > trace.numbering.controller_count &&
           entry.second.computed_at <= time && header.activation_time <= time &&
           count != header.covered_counts.end() && count->second >= event.operation_count;
  });
}

}  // namespace

void check_trip_deadlines(const Analysis& analysis, Findings& findings) {
  for (SubstationId index = 0; index < analysis.trace.numbering.substation_count; ++index) {
    for (const DetectionTrace& detection : analysis.trace.detections) {
      check_delivery(analysis.trace, detection, index, findings);
    }
    for (const Prefix& prefix : analysis.get_prefixes()) {
      check_targets(analysis, prefix, index, findings);
    }
  }
}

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
      for (const auto& opening : history.open_events) {
        // If no controller has heard of the event, only the substation's memory refuses the close.
        if (!findings.assume("P4 closed episode",
                             node.started_at.get_value(trace.time) < opening.second)) {
          continue;
        }
        findings.check(
            "P4 closed episode", is_covered_by_then(analysis.trace, opening.first, trace.time),
            [&] { return describe_command(trace) + " precedes a table that covers its event"; });
      }
      history.closed_events.merge(history.open_events);
    }
    if (!command.event) {
      continue;
    }
    // Either the disk or the clock must be right.

    const auto earlier = history.closed_events.find(*command.event);
    const bool is_first = earlier == history.closed_events.end();
    if (findings.assume("P4 single operation",
                        is_first || node.disk_lost_at.get_value(trace.time) < earlier->second ||
                            node.clock_quality.get_value(trace.time) != ClockQuality::wrong)) {
      findings.check("P4 single operation", is_first,
                     [&] { return describe_command(trace) + " follows a reclose"; });
    }
    if (trace.has_operated) {
      history.open_events.emplace(*command.event, trace.time);
    }
  }
}

}  // namespace ras::sim::deterministic
