// P6: stale tables and the local default.

#include <ranges>

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// For a table that was already on its way, and for the alarm to be raised and recorded.
constexpr Duration flag_delay = 1s;
/// What a round trip leaves unknown of a table's age, at a node whose clock is wrong.
constexpr Duration max_age_error = 200ms;

/// For an election, the telemetry, and the computation and commit of a table: 8 s by default.
Duration compute_recovery_time(const RunRecords& run) {
  return 5s + std::max<Duration>(run.telemetry_period, 1s) + run.table_period;
}

/// Whether nothing that can hold a table reaches the substation, at any time in the interval.
bool is_isolated(const RunRecords& run, NodeId substation, Interval interval) {
  return std::ranges::none_of(
             run.list_servers(),
             [&](NodeId source) {
               return run.faults.has_path(source, substation, {interval.from, interval.from});
             }) &&
         !run.faults.has_step({"heal", "restart", "resume"}, interval);
}

/// A controller that starts may have lost its disk, and an absent one may hold the only copy of a
/// commit. One absent controller excuses nothing if all others had time to note its absence.
Excuse find_recovery_excuse(const RunRecords& run, Interval recent) {
  constexpr Duration agreement_time = 3s;
  const auto is_absent = [&](NodeId node, Interval interval) {
    return !run.faults.is_connected(node, interval) || run.faults.has_disk_fault(node, interval);
  };
  std::vector<NodeId> present = run.faults.get_controllers();
  const std::size_t minority_count = present.size() / 2;
  const std::size_t absent_count =
      std::erase_if(present, [&](NodeId node) { return is_absent(node, recent); });
  const auto find_last_agreement = [&](const std::vector<NodeId>& nodes, TimePoint time) {
    while (time > run.span.from && std::ranges::any_of(nodes, [&](NodeId node) {
             return is_absent(node, {time - agreement_time, time});
           })) {
      time -= 250ms;
    }
    return time;
  };
  const TimePoint absent_since = find_last_agreement(run.faults.get_controllers(), recent.from);
  TimePoint quorum_lost_at = recent.from;
  while (quorum_lost_at > absent_since && run.faults.has_quorum({quorum_lost_at, recent.to})) {
    quorum_lost_at -= 250ms;
  }
  return excuse_if(
      absent_count > 0 && !run.faults.has_quorum({absent_since, recent.to}) &&
          (absent_count >= minority_count ||
           find_last_agreement(present, quorum_lost_at) < absent_since + agreement_time),
      "a controller restarted or returned while another was absent");
}

void check_flags(const Audit& audit, TimePoint time) {
  const RunRecords& run = audit.run;
  const double time_s = to_seconds(time - run.span.from);
  const Interval life{time - run.table_life - flag_delay, time};
  const Duration recovery_time = compute_recovery_time(run);
  const Interval recent{time - recovery_time, time};
  const bool is_healthy = recent.from >= run.span.from && run.faults.has_quorum(recent) &&
                          !run.faults.has_heavy_loss(recent);
  // A last commit before a stall can be that of an old snapshot.
  const bool has_recent_commit =
      run.has_commit({recent.from + catch_up_time, time - catch_up_time});
  const bool has_fresh_table = life.from < run.span.from || run.has_commit(life);
  const std::vector<NodeId> substations = run.list_substations();
  std::size_t connected_count = 0;
  for (const NodeId node : substations) {
    const bool is_flagged = run.has_alarm("degraded", node, {time, time});
    if (is_healthy && run.faults.is_connected(node, recent)) {
      ++connected_count;
      // A majority that waits for an absent controller can store a version without committing it.
      audit.findings.check(
          "P6 degraded flag",
          {!is_flagged || !has_recent_commit, [&] { return find_recovery_excuse(run, recent); }},
          "substation {} was degraded at {:.3f} s, within reach of fresh tables", node.index,
          time_s);
    } else if ((!has_fresh_table || is_isolated(run, node, life)) &&
               run.faults.is_running(node, {time - catch_up_time, time})) {
      audit.findings.check("P6 degraded flag", is_flagged,
                           "substation {} was not flagged at {:.3f} s, with no fresh table",
                           node.index, time_s);
    }
  }
  if (connected_count == substations.size()) {
    audit.findings.check(
        "P6 tables flow",
        {run.has_commit(recent), [&] { return find_recovery_excuse(run, recent); }},
        "a quorum committed no table in the {} s before {:.3f} s", recovery_time / 1s, time_s);
  }
}

void check_trip(const Audit& audit, const Command& trip) {
  const RunRecords& run = audit.run;
  const Loss& loss = *trip.loss;
  if (const auto table = run.tables.find(trip.version);
      trip.cause == "table" && table != run.tables.end()) {
    const Duration age = loss.time - table->second.snapshot.to;
    const bool has_wrong_clock = run.faults.has_step({"skew_clock"}, {run.span.from, trip.time});
    audit.findings.check("P6 table life",
                         age <= run.table_life + (has_wrong_clock ? max_age_error : 1ms),
                         "event {}: feeder {} tripped on version {}, which was {:.1f} s old",
                         loss.name, trip.feeder, trip.version, to_seconds(age));
  } else if (trip.cause == "default") {
    audit.findings.check(
        "P6 flagged default",
        run.has_alarm("degraded", run.get_substation(trip.feeder),
                      {loss.time, std::max(trip.time, loss.time + run.trip_deadline)}),
        "event {}: feeder {} tripped on the local default at a substation that was not degraded",
        loss.name, trip.feeder);
  }
}

}  // namespace

void check_degraded_operation(const Audit& audit) {
  const RunRecords& run = audit.run;
  // The flags matter at a loss, and a fault has lasted longest just before it ends.
  std::set<TimePoint> times{run.span.to};
  for (const TimePoint time : run.faults.list_step_times({"trip", "heal", "restart", "resume"})) {
    times.insert(std::min(time - 1us, run.span.to));
  }
  for (const TimePoint time : times) {
    check_flags(audit, time);
  }
  for (const Command* const trip : run.trips | std::views::join) {
    check_trip(audit, *trip);
  }
}

}  // namespace ras::sim::audit
