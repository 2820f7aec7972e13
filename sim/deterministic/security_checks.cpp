// P8: why a feeder trips, and whether the shed secures the grid.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// 0.2% each second, for the life of a table.
constexpr double max_drift = 0.02;
/// A shed that aims at the security limit can end this far below it.
constexpr double max_limit_error_hz = 0.1;
/// With the error of an estimated clock.
constexpr Duration max_trip_age = limits::event_life + 100ms;
constexpr Duration max_makeup_age = 10s;
/// A change has reached the controllers by then: feeders publish twice a second.
constexpr Duration telemetry_delay = 600ms;
/// A snapshot trusts a value up to this age.
constexpr Duration max_value_age = 3500ms;
/// With two comparisons of the telemetry.
constexpr Duration alarm_delay = telemetry_delay + 200ms;
/// The copies of an event and the orders to close take a path's delay, and a breaker 50 ms more.
constexpr Duration reclose_window = limits::max_delay + 51ms;

void check_trip_cause(const Analysis& analysis, const CommandTrace& trace, Findings& findings) {
  const BreakerCommand& command = trace.command;
  const auto describe = [&] { return describe_command(trace); };
  if (command.cause == TripCause::underfrequency) {
    const FrequencyModel& frequency = analysis.trace.model->frequency;
    const auto stage = analysis.trace.model->feeders[command.feeder].underfrequency_stage;
    const auto is_low = [&](double drop_hz) {
      return stage &&
             frequency.nominal_hz - drop_hz < frequency.underfrequency_stages_hz[*stage] + 1e-4;
    };
    findings.check("P8 real cause",
                   analysis.trace.frequency_drop_hz.is_ever(trace.time - 1s, trace.time, is_low),
                   describe);
    return;
  }
  const DetectionTrace* const detection =
      command.event ? analysis.find_detection(*command.event) : nullptr;
  findings.check("P8 real cause", detection != nullptr && detection->time <= trace.time, describe);
  const NodeTrace& node = analysis.trace.get_feeder_node(command.feeder);
  if (detection != nullptr &&
      findings.assume("P8 live event",
                      can_reject_replay(analysis.trace, node, detection->id, trace.time))) {
    const Duration max_age = command.cause == TripCause::makeup ? max_makeup_age : max_trip_age;
    findings.check("P8 live event", trace.time <= detection->time + max_age, describe);
  }
}

bool has_any_fault(const Trace& trace, TimePoint from, TimePoint to) {
  return std::ranges::any_of(
      trace.faults, [&](const FaultTrace& fault) { return fault.from <= to && fault.to >= from; });
}

bool has_outdated_alarm(const Trace& trace, TimePoint time) {
  return std::ranges::any_of(trace.nodes, [&](const NodeTrace& node) {
    return node.is_active.get_value(time) && node.has_outdated_alarm(time);
  });
}

FeederSet list_open_feeders(const TableDetails& details) {
  FeederSet open_feeders;
  for (FeederId feeder = 0; feeder < details.feeder_kw.size(); ++feeder) {
    open_feeders[feeder] = details.feeder_kw[feeder] == 0;
  }
  return open_feeders;
}

std::set<ContingencyId> list_lost_elements(const GridModel& model, const TableDetails& details) {
  std::set<ContingencyId> lost;
  for (ContingencyId id = 0; id < model.contingencies.size(); ++id) {
    const Contingency& contingency = model.contingencies[id];
    const bool is_line = contingency.kind == ContingencyKind::line;
    if (std::ranges::count(is_line ? details.open_branches : details.open_generators,
                           contingency.element) > 0) {
      lost.insert(id);
    }
  }
  return lost;
}

/// A reclose is the scheme's own doing, so no event may meet a table that does not have it, unless
/// an alarm says so.
void check_armed_reclose(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  const Trace& trace = analysis.trace;
  const TimePoint time = episode.get_first_time();
  const FeederSet open_feeders = episode.front().detection->state_before.open_feeders;
  const auto has_closed = [&](const FeederSet& earlier) { return (earlier & ~open_feeders).any(); };
  const TableId& pin = episode.get_pin();
  if (pin.version == default_version ||
      !findings.assume("P8 armed reclose",
                       !trace.open_feeders.is_ever(time - reclose_window, time, has_closed))) {
    return;
  }
  const FeederSet unarmed = list_open_feeders(trace.tables.at(pin).content.details) & ~open_feeders;
  const bool has_unarmed_close =
      std::ranges::any_of(trace.commands, [&](const CommandTrace& entry) {
        return entry.command.action == BreakerAction::close && entry.has_operated &&
               entry.time > pin.snapshot_time - max_value_age && entry.time < time &&
               unarmed[entry.command.feeder];
      });
  findings.check("P8 armed reclose", !has_unarmed_close || has_outdated_alarm(trace, time),
                 [&] { return describe_event(*episode.front().detection) + " follows a reclose"; });
}

/// Nothing announces a load step or an element's return, so the most is an alarm soon after.
void check_outdated_alarm(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  const Trace& trace = analysis.trace;
  const TimePoint time = episode.get_first_time();
  const TimePoint changed_at =
      std::max(trace.load_stepped_at.get_value(time), trace.element_returned_at.get_value(time));
  const TableId& pin = episode.get_pin();
  if (pin.version == default_version || changed_at < pin.snapshot_time) {
    return;
  }
  // The controllers judge the table that is due, and they must be running and hear the grid.
  const bool is_observable =
      time >= changed_at + alarm_delay &&
      time < trace.tables.at(pin).header.activation_time + limits::table_period &&
      !analysis.has_fault({FaultKind::loss_storm, FaultKind::partition, FaultKind::kill,
                           FaultKind::pause, FaultKind::power_loss, FaultKind::lost_disk,
                           FaultKind::wrong_clock_start, FaultKind::replay_at_past_time},
                          pin.snapshot_time - max_value_age, time);
  if (!findings.assume("P8 outdated table", is_observable)) {
    return;
  }
  for (std::uint32_t index = 0; index < trace.numbering.controller_count; ++index) {
    const NodeTrace& node = trace.get_node({Role::controller, index});
    // One that is still recovering, or whose disk has delayed the commit, has no table to compare.
    const bool may_lack_table =
        node.started_at.get_value(time) > time - limits::table_life ||
        analysis.has_fault({FaultKind::slow_disk, FaultKind::full_disk}, pin.snapshot_time, time);
    if (findings.assume(
            "P8 outdated table",
            !may_lack_table || holds_table(node, pin, time - 400ms) == Certainty::yes)) {
      findings.check("P8 outdated table", node.has_outdated_alarm(time - limits::clock_tolerance),
                     [&] {
                       return fmt::format("controller {} had no alarm at {}", index,
                                          describe_event(*episode.front().detection));
                     });
    }
  }
}

/// Whether the entry of each prefix opened in time, and no other feeder or element moved.
bool is_shed_as_planned(const Analysis& analysis, const Prefix& episode, const TableId& table) {
  GridState expected = episode.front().detection->state_before;
  for (std::size_t count = 1; count <= episode.size(); ++count) {
    const Prefix prefix(episode.data(), count);
    expected.open_feeders |= analysis.compute_entry(table, prefix.list_contingencies(table));
    expected.lost_elements.insert(prefix.get_last_id().contingency);
    if ((expected.open_feeders & ~prefix.back().detection->state_after.open_feeders).any()) {
      return false;
    }
  }
  // An element that returns and trips again, with no detector to report it, leaves the same state.
  // Its loss is in the outcome if it comes before that is measured.
  const TimePoint measured_at = episode.get_last_time() + shed_completion_time;
  const auto trip_count = std::ranges::count_if(analysis.trace.detections, [&](const auto& trip) {
    return trip.time >= episode.get_first_time() && trip.time <= measured_at;
  });
  const GridState& after = episode.back().detection->state_after;
  return trip_count == std::ssize(episode) && after.open_feeders == expected.open_feeders &&
         after.lost_elements == expected.lost_elements;
}

bool matches_power(const TableDetails& details, const DetectionTrace& detection) {
  const auto is_close = [](double table_mw, double true_mw) {
    return std::abs(table_mw - true_mw) <= max_drift * std::abs(true_mw);
  };
  return std::ranges::equal(details.generator_mw, detection.generator_mw_before, is_close) &&
         std::ranges::equal(details.feeder_kw, detection.feeder_mw_before, is_close,
                            [](std::int32_t load_kw) { return load_kw / 1000.0; });
}

/// Whether the episode leads to a state that its table was computed for. An element that has
/// returned since the snapshot counts only if it is still in service.
bool is_state_foreseen(const Analysis& analysis, const Prefix& episode, const TableId& table) {
  const Trace& trace = analysis.trace;
  const TableDetails& details = trace.tables.at(table).content.details;
  const DetectionTrace& last = *episode.back().detection;
  std::set<ContingencyId> lost = list_lost_elements(*trace.model, details);
  const ContingencySet contingencies = episode.list_contingencies(table);
  lost.insert(contingencies.begin(), contingencies.end());
  const FeederSet open_feeders = episode.front().detection->state_before.open_feeders;
  if (table.version == default_version) {
    const bool has_standing = contingencies.size() > episode.size();
    return lost == last.state_after.lost_elements && open_feeders.any() == has_standing;
  }
  // A fault can keep a change out of the telemetry, and so can the delay of a load step's samples.
  // A lost sample does too, which the alarm then says. After a return, the alarm is no excuse.
  const bool is_telemetry_current =
      !has_any_fault(trace, table.snapshot_time - max_value_age, table.snapshot_time) &&
      !(has_outdated_alarm(trace, episode.get_first_time()) &&
        trace.element_returned_at.get_value(last.time) < table.snapshot_time) &&
      trace.load_stepped_at.get_value(last.time) < table.snapshot_time - 2 * telemetry_delay;
  return lost == last.state_after.lost_elements && open_feeders == list_open_feeders(details) &&
         trace.load_stepped_at.get_value(last.time) < episode.get_first_time() &&
         (is_telemetry_current || matches_power(details, *episode.front().detection));
}

void check_grid_security(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  const DetectionTrace& last = *episode.back().detection;
  const TableId table = analysis.uses_default(episode)
                            ? analysis.list_tables(default_version, last.time).back()
                            : episode.get_pin();
  const ContingencySet contingencies = episode.list_contingencies(table);
  // Arming verifies singles, pairs and triples.
  if (!findings.assume("P8 branch ratings",
                       contingencies.size() <= 3 && is_shed_as_planned(analysis, episode, table) &&
                           is_state_foreseen(analysis, episode, table) &&
                           !analysis.get_table(table).is_alarmed(contingencies))) {
    return;
  }
  const auto describe = [&] {
    return fmt::format("loading {:.1f}% and {:.2f} Hz after {}, version {}",
                       last.max_loading_percent, last.min_frequency_hz, describe_event(last),
                       table.version);
  };
  findings.check("P8 branch ratings", last.max_loading_percent <= 100, describe);
  // A loss that was not shed for, as when no detector reported it, has used up the frequency's
  // range.
  const FrequencyModel& frequency = analysis.trace.model->frequency;
  if (findings.assume("P8 frequency", episode.front().detection->min_frequency_hz_before >
                                          frequency.security_limit_hz - max_limit_error_hz)) {
    findings.check("P8 frequency",
                   last.min_frequency_hz > frequency.underfrequency_stages_hz.front(), describe);
  }
}

}  // namespace

void check_security(const Analysis& analysis, Findings& findings) {
  for (const CommandTrace& trace : analysis.trace.commands) {
    if (trace.command.action == BreakerAction::trip) {
      check_trip_cause(analysis, trace, findings);
    }
  }
  for (const Prefix& episode : analysis.get_episodes()) {
    check_armed_reclose(analysis, episode, findings);
    check_outdated_alarm(analysis, episode, findings);
    check_grid_security(analysis, episode, findings);
  }
}

}  // namespace ras::sim::deterministic
