// P6: stale tables and the local default.

#include <algorithm>

#include "sim/audit/promise_checks.hpp"
#include "sim/audit/table_supply.hpp"

namespace ras::sim::audit {
namespace {

/// For a table that was already on its way, and for the alarm to be raised and recorded.
constexpr Duration flag_delay = 1s;

/// The intervals between the commits of consecutive versions.
std::vector<Interval> list_commit_gaps(const RunRecords& run) {
  std::set<TimePoint> times = {run.span.from};
  for (const auto& [version, digests] : run.versions) {
    times.insert(find_commit_time(run, version).value_or(run.span.from));
  }
  std::vector<Interval> gaps;
  for (const TimePoint time : times) {
    if (!gaps.empty()) {
      gaps.back().to = time;
    }
    gaps.push_back({time});
  }
  return gaps;
}

void check_degraded_flags(const Audit& audit) {
  const RunRecords& run = audit.run;
  const std::vector<Interval> commit_gaps = list_commit_gaps(run);
  for (NodeId node{Role::substation, 0}; node.index < run.grid.substations.size(); ++node.index) {
    std::vector<Interval> gaps = list_cut_off_intervals(run, node.index);
    gaps.insert(gaps.end(), commit_gaps.begin(), commit_gaps.end());
    for (const Interval gap : gaps) {
      // The flag must be up when it is first due, and still be up at the end.
      const TimePoint due_at = gap.from + table_life + flag_delay;
      const TimePoint end = std::min(gap.to, run.span.to);
      for (const TimePoint time : {due_at, end}) {
        if (due_at <= end && time >= run.span.from &&
            run.faults.is_running(node, {time - start_up_time, time})) {
          audit.findings.check(
              Promise::p6, run.has_alarm("degraded", node, {time, time}),
              "substation {} was not flagged degraded after {:.1f} s without a table", node.index,
              to_milliseconds(time - gap.from) / 1000);
        }
      }
    }
  }
}

/// The snapshot precedes the commit, which is the better bound if a clock was wrong.
TimePoint find_snapshot_time(const RunRecords& run, Version version, TimePoint used_at) {
  TimePoint time = find_commit_time(run, version).value_or(used_at);
  const auto table = run.tables.find(version);
  if (table != run.tables.end() && !run.faults.has_clock_skew({TimePoint::min(), used_at})) {
    time = std::min(time, table->second.get_snapshot_time().value_or(time));
  }
  return time;
}

bool has_degraded_source(const RunRecords& run, const Episode& episode, FeederId feeder,
                         TimePoint time) {
  const Interval interval{episode.span.from - flag_delay, time + flag_delay};
  const auto is_degraded = [&](NodeId node) { return run.has_alarm("degraded", node, interval); };
  return episode.uses_default() ||
         is_degraded({Role::substation, run.grid.get_feeder_substation(feeder)}) ||
         std::ranges::any_of(episode.prefixes, [&](const Prefix& prefix) {
           return std::ranges::any_of(run.get_detectors(*prefix.event), is_degraded);
         });
}

void check_table_choices(const Audit& audit, const Episode& episode) {
  for (const auto& [feeder, command] : episode.trips) {
    const Event& event = audit.run.events.at(command->event_id);
    if (command->cause == "table") {
      const Duration age = event.time - find_snapshot_time(audit.run, command->version, event.time);
      audit.findings.check(Promise::p6, age <= table_life + 1ms,
                           "event {}: feeder {} tripped on version {}, which was {:.1f} s old",
                           event.id, feeder, command->version, to_milliseconds(age) / 1000);
    } else if (command->cause == "default") {
      audit.findings.check(Promise::p6,
                           has_degraded_source(audit.run, episode, feeder, command->time),
                           "event {}: feeder {} tripped on the local default, but neither its "
                           "substation nor a detector was flagged degraded",
                           event.id, feeder);
    }
  }
}

}  // namespace

void check_degraded_operation(const Audit& audit) {
  check_degraded_flags(audit);
  for (const Episode& episode : audit.episodes) {
    check_table_choices(audit, episode);
  }
}

}  // namespace ras::sim::audit
