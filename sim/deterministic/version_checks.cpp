// P1 and P6: which table a trip comes from.

#include <bit>

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

void check_commits(const Trace& trace, Findings& findings) {
  std::set<Version> versions;
  for (const auto& entry : trace.tables) {
    const Version version = entry.first.version;
    const std::optional<std::uint32_t> holder_mask = entry.second.holder_mask_at_release;
    if (!holder_mask) {
      continue;
    }
    const auto holder_count = static_cast<std::uint32_t>(std::popcount(*holder_mask));
    findings.check("P1 durable majority", 2 * holder_count > trace.numbering.controller_count, [&] {
      return fmt::format("version {} was sent with {} durable copies", version, holder_count);
    });
    findings.check("P1 single content",
                   version == default_version || versions.insert(version).second,
                   [&] { return fmt::format("version {} has two contents", version); });
  }
}

/// The contingencies that any node can have counted in the episode of the command's event.
ContingencySet list_earlier_contingencies(const Trace& trace, const TableId& table,
                                          TimePoint time) {
  ContingencySet contingencies;
  for (const DetectionTrace& detection : trace.detections) {
    if (detection.time <= time &&
        (table.version == default_version || detection.time >= table.snapshot_time)) {
      contingencies.insert(detection.id.contingency);
    }
  }
  return contingencies;
}

bool has_acted_informed(const Analysis& analysis, const CommandTrace& trace, const Prefix& prefix) {
  const NodeTrace& node = analysis.trace.get_feeder_node(trace.command.feeder);
  return analysis.has_heard_in_time(node, prefix) &&
         node.started_at.get_value(trace.time) < prefix.get_first_time();
}

void check_command_version(const Analysis& analysis, const CommandTrace& trace,
                           const Prefix& prefix, Findings& findings) {
  const BreakerCommand& command = trace.command;
  const auto describe = [&] {
    return fmt::format("{}; the episode has version {}", describe_command(trace),
                       prefix.get_pin().version);
  };
  const auto is_selected_by = [&](const TableId& table) {
    const auto contingencies = list_earlier_contingencies(analysis.trace, table, trace.time);
    return command.cause == TripCause::makeup ||
           analysis.compute_entry(table, contingencies)[command.feeder];
  };
  findings.check("P1 committed entry",
                 std::ranges::any_of(analysis.list_tables(command.version), is_selected_by),
                 describe);
  if (command.cause == TripCause::table &&
      findings.assume("P1 one version", prefix.get_pin().version != default_version &&
                                            has_acted_informed(analysis, trace, prefix))) {
    findings.check(
        "P1 one version",
        command.version == prefix.get_pin().version &&
            analysis.compute_entry(prefix.get_pin(), prefix.list_contingencies())[command.feeder],
        describe);
  }
}

/// A detector that holds the version of the current slot must pin it.
void check_pin(const Analysis& analysis, const Prefix& prefix, const RecordCopy& copy,
               Findings& findings) {
  const TimePoint time = prefix.get_last_time();
  const NodeTrace& detector = analysis.trace.get_node(copy.sender);
  const auto current = std::ranges::find_if(detector.tables, [&](const TableReceipt& receipt) {
    const TimePoint activation = analysis.trace.tables.at(receipt.table).header.activation_time;
    return activation <= time && time < activation + limits::table_period &&
           holds_table(detector, receipt.table, time) == Certainty::yes;
  });
  if (findings.assume("P1 active pin",
                      current != detector.tables.end() &&
                          is_working(detector, time, copy.time, ClockQuality::exact))) {
    findings.check("P1 active pin", copy.record.pin >= current->table, [&] {
      return fmt::format("{} pins version {} instead of {} for {}", to_string(copy.sender),
                         copy.record.pin.version, current->table.version,
                         describe_event(*prefix.back().detection));
    });
  }
}

void check_degraded_alarm(const NodeTrace& node, SubstationId substation,
                          const DetectionTrace& detection, Findings& findings) {
  constexpr Duration margin = 2 * limits::clock_tolerance;
  const TimePoint time = detection.time;
  if (!findings.assume("P6 degraded flag",
                       is_working(node, time - limits::first_table_timeout - margin, time,
                                  ClockQuality::exact))) {
    return;
  }
  const bool is_flagged = node.has_degraded_alarm.get_value(time);
  findings.check("P6 degraded flag",
                 is_flagged ? holds_fresh_table(node, time, time + margin) != Certainty::yes
                            : holds_fresh_table(node, time, time - margin) != Certainty::no,
                 [&] {
                   return fmt::format("substation {} has flag {} before {}", substation, is_flagged,
                                      describe_event(detection));
                 });
}

/// Calls the function with each trip command that names a reported event, and that event's prefix.
template <typename Function>
void for_each_event_trip(const Analysis& analysis, Function function) {
  for (const CommandTrace& trace : analysis.trace.commands) {
    const auto& event = trace.command.event;
    if (const Prefix* const prefix = event ? analysis.find_prefix(*event) : nullptr) {
      function(trace, *prefix);
    }
  }
}

}  // namespace

void check_versions(const Analysis& analysis, Findings& findings) {
  check_commits(analysis.trace, findings);
  for (const Prefix& prefix : analysis.get_prefixes()) {
    check_pin(analysis, prefix, analysis.trace.sent_copies.at(prefix.get_last_id()).front(),
              findings);
  }
  for_each_event_trip(analysis, [&](const CommandTrace& trace, const Prefix& prefix) {
    check_command_version(analysis, trace, prefix, findings);
  });
}

void check_degraded_operation(const Analysis& analysis, Findings& findings) {
  for_each_event_trip(analysis, [&](const CommandTrace& trace, const Prefix& prefix) {
    const BreakerCommand& command = trace.command;
    const NodeTrace& node = analysis.trace.get_feeder_node(command.feeder);
    const TimePoint time = prefix.get_last_time();
    const auto describe = [&] { return describe_command(trace); };
    if (command.cause == TripCause::table) {
      const auto is_alive = [&](const TableId& table) {
        return time <= table.snapshot_time + limits::table_life;
      };
      findings.check("P6 table life",
                     std::ranges::any_of(analysis.list_tables(command.version), is_alive),
                     describe);
    } else if (command.cause == TripCause::local_default &&
               findings.assume("P6 needed default", has_acted_informed(analysis, trace, prefix))) {
      findings.check("P6 needed default",
                     analysis.uses_default(prefix) ||
                         holds_fresh_table(node, trace.time - 1us, time) != Certainty::yes,
                     describe);
    }
  });
  for (const DetectionTrace& detection : analysis.trace.detections) {
    for (SubstationId index = 0; index < analysis.trace.numbering.substation_count; ++index) {
      check_degraded_alarm(analysis.trace.get_node({Role::substation, index}), index, detection,
                           findings);
    }
  }
}

}  // namespace ras::sim::deterministic
