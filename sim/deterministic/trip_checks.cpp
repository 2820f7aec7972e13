// P2: every target trips in time.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// A detector has sent every copy that can meet the deadline on the longest path.
constexpr Duration sending_time = 20ms;
constexpr Duration full_hold = 85ms;
/// From a receipt to the breaker's command.
constexpr Duration processing_time = 1ms;
/// The event is still live on a clock that is only estimated.
constexpr Duration late_trip_deadline = limits::event_life - 100ms;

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

/// Whether the detector whose pin is the episode's had time to send a bitmap, and none was lost. An
/// unsettled pin needs no time, since the partner's copy may have another.
bool is_bitmap_due(const Trace& trace, const NodeTrace& node, const Prefix& prefix) {
  const TimePoint time = prefix.get_last_time();
  const auto has_sent_bitmap = [&](const RecordCopy& copy) {
    return copy.record.pin == prefix.get_pin() && copy.time <= time + processing_time &&
           is_working(trace.get_node(copy.sender), time,
                      copy.record.hold >= full_hold ? copy.time : time + sending_time,
                      ClockQuality::exact);
  };
  return prefix.size() == 1 && !node.lost_copies.contains(prefix.get_last_id()) &&
         std::ranges::any_of(trace.sent_copies.at(prefix.get_last_id()), has_sent_bitmap);
}

/// What the substation must open by the deadline; nullopt outside the assumptions.
std::optional<FeederSet> find_due_targets(const Analysis& analysis, const NodeTrace& node,
                                          const Prefix& prefix, TimePoint deadline) {
  const TimePoint time = prefix.get_last_time();
  const TimePoint heard_by = deadline - processing_time;
  if (!is_working(node, time, deadline, ClockQuality::estimated) ||
      !analysis.knows_prefix(node, prefix, heard_by)) {
    return std::nullopt;
  }
  const Certainty has_fresh_table = holds_fresh_table(node, heard_by + processing_time, time);
  const Duration uptime = time - node.started_at.get_value(time);
  if (has_fresh_table == Certainty::no && uptime > limits::first_table_timeout + 100ms) {
    return analysis.compute_common_default_entry(prefix);
  }
  const bool is_fetching_first_table = uptime < limits::first_table_timeout - 100ms &&
                                       holds_fresh_table(node, deadline, {}) == Certainty::no;
  if (holds_fresh_table(node, heard_by, time) != Certainty::yes && !is_fetching_first_table) {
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

/// The targets at the substation that are neither tripped nor excluded at the deadline.
std::vector<FeederId> list_missed_feeders(const Analysis& analysis, const Prefix& prefix,
                                          SubstationId substation, const FeederSet& targets,
                                          TimePoint deadline) {
  const Trace& trace = analysis.trace;
  auto missed = list_feeders(targets & ~analysis.find_excluded_feeders(prefix, deadline) &
                             ~find_tripped_feeders(trace, prefix.get_first_time(), deadline));
  std::erase_if(missed, [&](FeederId feeder) {
    return trace.model->get_feeder_substation(feeder) != substation;
  });
  return missed;
}

/// Returns whether the case is within the rule's assumptions.
bool check_targets(const Analysis& analysis, const Prefix& prefix, SubstationId substation,
                   std::string_view rule, Duration delay, Findings& findings) {
  const TimePoint deadline = prefix.get_last_time() + delay;
  const auto targets = find_due_targets(
      analysis, analysis.trace.get_node({Role::substation, substation}), prefix, deadline);
  if (!findings.assume(rule, targets.has_value())) {
    return false;
  }
  const auto missed = list_missed_feeders(analysis, prefix, substation, *targets, deadline);
  findings.check(rule, missed.empty(), [&] {
    return fmt::format("substation {} missed feeder {} for {}", substation, missed.front(),
                       describe_event(*prefix.back().detection));
  });
  return true;
}

/// The versions that the node has held or heard of, and that an event at the time can still use.
std::set<TableId> list_known_tables(const Trace& trace, const NodeTrace& node, TimePoint time,
                                    TimePoint heard_by) {
  std::set<TableId> tables;
  for (const TableReceipt& receipt : node.tables) {
    if (receipt.time <= heard_by) {
      tables.insert(
          {receipt.table, trace.tables.at(receipt.table).header.earlier_restoration.table});
    }
  }
  for (const auto& [event, copies] : node.received_copies) {
    for (const RecordCopy& copy : copies) {
      if (copy.time <= heard_by) {
        tables.insert(copy.record.pin);
      }
    }
  }
  std::erase_if(tables, [&](const TableId& table) {
    return table.version == default_version || time > table.snapshot_time + limits::table_life;
  });
  return tables;
}

/// A substation that has heard other records than the episode's still sheds on time: at least the
/// event's single entry, in one of the tables that it holds.
void check_own_version(const Analysis& analysis, const Prefix& prefix, SubstationId substation,
                       Findings& findings) {
  const Trace& trace = analysis.trace;
  const NodeTrace& node = trace.get_node({Role::substation, substation});
  const TimePoint time = prefix.get_last_time();
  const TimePoint deadline = time + limits::trip_deadline;
  const TimePoint heard_by = deadline - processing_time;
  const auto copies = get_copies(node.received_copies, prefix.get_last_id());
  const auto is_held = [&](const TableId& table) {
    return holds_table(node, table, heard_by) == Certainty::yes;
  };
  const auto is_dated_exactly = [&](const RecordCopy& copy) {
    return copy.record.detected_at == time;
  };
  std::set<TableId> tables = list_known_tables(trace, node, time, deadline);
  if (prefix.get_pin().version != default_version && prefix.size() > 1) {
    tables.insert(prefix.get_pin());
  }
  // Each case here is already counted as skipped by the trip deadline.
  if (!is_working(node, time, deadline, ClockQuality::estimated) || copies.empty() ||
      copies.front().time > heard_by || !std::ranges::all_of(copies, is_dated_exactly) ||
      !std::ranges::all_of(tables, is_held)) {
    return;
  }
  std::ranges::copy(analysis.list_tables(default_version), std::inserter(tables, tables.end()));
  // In its own view of the episode, a feeder may have been replaced or have failed already.
  FeederSet excluded = find_tripped_feeders(trace, node.started_at.get_value(time), deadline);
  for (const Exclusion& exclusion : node.exclusions) {
    if (exclusion.time <= deadline && exclusion.time >= time - limits::table_life) {
      excluded.set(exclusion.feeder);
    }
  }
  const auto is_shed = [&](const TableId& table) {
    const FeederSet entry = analysis.compute_entry(table, {prefix.get_last_id().contingency});
    return list_missed_feeders(analysis, prefix, substation, entry & ~excluded, deadline).empty();
  };
  findings.check("P2 own version", std::ranges::any_of(tables, is_shed), [&] {
    return fmt::format("substation {} opened no entry for {}", substation,
                       describe_event(*prefix.back().detection));
  });
}

}  // namespace

void check_trip_deadlines(const Analysis& analysis, Findings& findings) {
  for (SubstationId index = 0; index < analysis.trace.numbering.substation_count; ++index) {
    for (const DetectionTrace& detection : analysis.trace.detections) {
      check_delivery(analysis.trace, detection, index, findings);
    }
    for (const Prefix& prefix : analysis.get_prefixes()) {
      if (!check_targets(analysis, prefix, index, "P2 trip deadline", limits::trip_deadline,
                         findings)) {
        check_own_version(analysis, prefix, index, findings);
      }
      check_targets(analysis, prefix, index, "P2 late entry", late_trip_deadline, findings);
    }
  }
}

}  // namespace ras::sim::deterministic
