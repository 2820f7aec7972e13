// What the controllers must alarm where a promise's assumptions do not hold.

#include <ranges>

#include "controller/alarm.hpp"
#include "sim/deterministic/checkers.hpp"
#include "sim/deterministic/scheduler.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr Duration episode_alarm_delay = 1500ms;
/// The 4 s of silence, 1 s for a late heartbeat, and the update of the alarms.
constexpr Duration site_alarm_delay = 6s;
constexpr Duration max_replay_age = 20s;
constexpr Duration max_commit_delay = 5s;
constexpr Duration start_alarm_delay = 11s;

/// An alarm names the first event of the episode as the controller has it. If a detector had missed
/// tables, and no substation has reported one that corrects its record, that is an earlier one.
bool has_episode_alarm(const Analysis& analysis, const NodeTrace& controller, std::string_view name,
                       const Prefix& episode, TimePoint deadline) {
  TimePoint open_since = episode.get_first_time();
  for (const Prefix& prefix : analysis.get_prefixes() | std::views::reverse) {
    if (prefix.get_last_time() > episode.get_last_time() || prefix.get_last_time() < open_since) {
      continue;
    }
    const AlarmKey key(name, to_string(prefix.get_last_id()));
    if (controller.alarms.is_ever(episode.get_last_time(), deadline,
                                  [&](const auto& alarms) { return alarms.contains(key); })) {
      return true;
    }
    for (const RecordCopy& copy : get_copies(analysis.trace.sent_copies, prefix.get_last_id())) {
      open_since = std::min(open_since, copy.record.open_since);
    }
  }
  return false;
}

/// Every controller must have raised the alarm by the deadline. With no_deadline, one suffices.
void check_episode_alarm(const Analysis& analysis, const Prefix& episode, std::string_view rule,
                         std::string_view name, TimePoint deadline, Findings& findings) {
  const auto alarmed_count =
      std::ranges::count_if(analysis.trace.nodes, [&](const NodeTrace& node) {
        return has_episode_alarm(analysis, node, name, episode, deadline);
      });
  const auto min_count = deadline == no_deadline ? 1 : analysis.trace.numbering.controller_count;
  findings.check(rule, alarmed_count >= min_count, [&] {
    return fmt::format("{} controllers raised {} for {}", alarmed_count, name,
                       describe_event(*episode.front().detection));
  });
}

/// Whether every copy of each later event joins it to the one before.
bool is_grouping_undisputed(const Trace& trace, const Prefix& episode) {
  const auto is_disputed = [&](const AnalyzedEvent& earlier, const AnalyzedEvent& later) {
    return std::ranges::any_of(
        get_copies(trace.sent_copies, later.record.id),
        [&](const RecordCopy& copy) { return copy.record.open_since > earlier.detection->time; });
  };
  return std::ranges::adjacent_find(episode, is_disputed) == episode.end();
}

/// The alarms are derived from the committed history.
bool is_committed_soon(const Trace& trace, const Prefix& episode) {
  return std::ranges::all_of(episode, [&](const AnalyzedEvent& event) {
    const auto commit = trace.event_commit_times.find(event.record.id);
    return commit != trace.event_commit_times.end() &&
           commit->second <= event.detection->time + max_commit_delay;
  });
}

/// The controllers may then judge the episode by the local default's entry.
bool has_default_pin(const Trace& trace, const Prefix& episode) {
  return std::ranges::any_of(
      get_copies(trace.sent_copies, episode.front().record.id),
      [](const RecordCopy& copy) { return copy.record.pin.version == default_version; });
}

void check_mixed_alarm(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  std::set<Version> versions;
  std::set<Version> kept_versions;
  for (const CommandTrace& trace : analysis.trace.commands) {
    const BreakerCommand& command = trace.command;
    if (trace.has_operated && command.cause == TripCause::table &&
        episode.contains(command.event)) {
      versions.insert(command.version);
      if (has_kept_trip(analysis, trace)) {
        kept_versions.insert(command.version);
      }
    }
  }
  // A substation that is killed before it journals a trip cannot name the version.
  if (versions.size() > 1 &&
      findings.assume("P1 mixed alarm", kept_versions.size() > 1 &&
                                            is_grouping_undisputed(analysis.trace, episode))) {
    check_episode_alarm(analysis, episode, "P1 mixed alarm", alarm_names::mixed_versions,
                        no_deadline, findings);
  }
}

/// Whether the command counts towards the episode's shed, whatever its cause.
bool is_credited(const CommandTrace& trace, const Prefix& episode, const FeederSet& entry) {
  const BreakerCommand& command = trace.command;
  const Duration delay = trace.time - episode.get_last_time();
  return trace.has_operated && command.action == BreakerAction::trip &&
         trace.time >= episode.get_first_time() &&
         (episode.contains(command.event) ||
          (entry[command.feeder] && delay <= limits::table_life) ||
          (command.cause == TripCause::underfrequency && delay <= episode_alarm_delay));
}

/// Whether the episode stayed short of its entry by more than P5 allows, both in actual load and in
/// the table's.
bool is_shed_short(const Analysis& analysis, const Prefix& episode) {
  const ReferenceTable& table = analysis.get_table(episode.get_pin());
  const FeederSet entry = analysis.compute_targets(episode);
  FeederSet shed = entry & episode.front().detection->state_before.open_feeders;
  double actual_mw = sum_table_mw(table, shed);
  for (const CommandTrace& trace : analysis.trace.commands) {
    if (is_credited(trace, episode, entry) && !shed[trace.command.feeder]) {
      shed.set(trace.command.feeder);
      actual_mw += trace.load_mw;
    }
  }
  const double entry_mw = sum_table_mw(table, entry);
  return entry_mw - actual_mw > limits::shed_tolerance * entry_mw &&
         entry_mw - sum_table_mw(table, shed) > compute_shed_tolerance_mw(table, entry, shed);
}

void check_incomplete_alarm(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  if (analysis.uses_default(episode) || !is_shed_short(analysis, episode) ||
      !findings.assume("P5 shortfall alarm", analysis.is_unanimous(episode) &&
                                                 !has_default_pin(analysis.trace, episode) &&
                                                 is_committed_soon(analysis.trace, episode))) {
    return;
  }
  // A paused detector reports its event late.
  TimePoint deadline{};
  for (const AnalyzedEvent& event : episode) {
    const TimePoint reported_at = analysis.trace.sent_copies.at(event.record.id).front().time;
    deadline = std::max(deadline, reported_at + episode_alarm_delay);
  }
  const bool is_timed = analysis.can_controllers_act(episode.get_first_time(), deadline);
  // A controller that has just started cannot correct the stale pin of a late report, and then
  // counts the trips of the episode before.
  const bool is_reported_live =
      deadline - episode_alarm_delay < episode.get_last_time() + limits::event_life;
  if (findings.assume("P5 shortfall alarm", is_timed || is_reported_live)) {
    check_episode_alarm(analysis, episode, "P5 shortfall alarm", alarm_names::shed_incomplete,
                        is_timed ? deadline : no_deadline, findings);
  }
}

/// Nothing can shed for an event that no detector reports, so the most is an alarm beforehand.
void check_site_alarm(const Trace& trace, const DetectionTrace& detection, Findings& findings) {
  const std::uint32_t site = trace.model->contingencies[detection.id.contingency].detector_site;
  const auto is_down = [&](std::uint32_t detector) {
    const NodeTrace& node = trace.get_node({Role::detector, detector});
    // A replay of a heartbeat that was dated in the future cannot be told from a new one.
    return !node.is_active.is_ever(detection.time - site_alarm_delay, detection.time,
                                   std::identity()) &&
           !node.clock_quality.is_ever(
               std::max(detection.time - max_replay_age, simulation_start + 1us), detection.time,
               [](ClockQuality quality) { return quality == ClockQuality::wrong; });
  };
  if (!is_down(2 * site) || !is_down(2 * site + 1)) {
    return;
  }
  const ZoneId zone = trace.model->substations[trace.model->detector_sites[site]].zone;
  const AlarmKey key(alarm_names::detector_site_lost, fmt::format("zone:{}", zone));
  for (std::uint32_t index = 0; index < trace.numbering.controller_count; ++index) {
    const NodeTrace& node = trace.get_node({Role::controller, index});
    if (findings.assume("P8 lost site", is_working(node, detection.time - start_alarm_delay,
                                                   detection.time, ClockQuality::exact))) {
      findings.check("P8 lost site", node.alarms.get_value(detection.time).contains(key), [&] {
        return fmt::format("controller {} had no alarm at {}", index, describe_event(detection));
      });
    }
  }
}

}  // namespace

void check_alarms(const Analysis& analysis, Findings& findings) {
  for (const Prefix& episode : analysis.get_episodes()) {
    check_mixed_alarm(analysis, episode, findings);
    check_incomplete_alarm(analysis, episode, findings);
  }
  for (const DetectionTrace& detection : analysis.trace.detections) {
    check_site_alarm(analysis.trace, detection, findings);
  }
}

}  // namespace ras::sim::deterministic
