// An excuse explains a failure. The operators must still have been told what the scheme could know.

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// For the controllers to notice that a node is silent.
constexpr Duration silence_time = 8s;

/// Whether a controller, with the field in reach, has been watching throughout the interval.
bool has_observer(const RunRecords& run, Interval interval) {
  return !run.faults.has_heavy_loss(interval) &&
         std::ranges::any_of(run.faults.get_controllers(), [&](NodeId controller) {
           return run.faults.is_connected(controller, interval);
         });
}

void check_lost_site(const Audit& audit, const Loss& loss) {
  const RunRecords& run = audit.run;
  const Interval before{loss.time - silence_time, loss.time};
  const auto is_running = [&](NodeId node) {
    return run.faults.is_running(node, {before.from, before.from});
  };
  if (std::ranges::none_of(loss.detectors, is_running) &&
      !run.faults.has_step({"restart", "resume", "skew_clock"}, before) &&
      has_observer(run, {before.from - silence_time, before.to})) {
    audit.findings.check("P8 lost site alarm",
                         run.has_controller_alarm("detector_site_lost", {loss.time, loss.time}),
                         "event {} came with its detectors down, and no alarm had said so",
                         loss.name);
  }
}

void check_outdated_table(const Audit& audit, const ExpectedShed& shed) {
  constexpr double min_load_change = 0.05;
  const RunRecords& run = audit.run;
  const Loss& loss = *shed.loss;
  const Interval since{shed.table->snapshot.from - catch_up_time, loss.time};
  const auto has_changed_load = [&](const Command* trip) {
    const double table_mw = shed.table->rule.get_feeder_mw(trip->feeder);
    return trip->has_operated && std::abs(trip->load_mw - table_mw) > min_load_change * table_mw;
  };
  if (shed.open_losses.size() == 1 &&
      run.faults.has_step({"step_load"},
                          {shed.table->snapshot.to, loss.time - run.telemetry_period - 500ms}) &&
      std::ranges::any_of(run.trips[loss.index], has_changed_load) && has_observer(run, since) &&
      run.can_commit(since) && !run.faults.has_controller_clock_error(since) &&
      run.faults.are_connected(run.list_substations(), since) &&
      run.faults.are_connected(loss.detectors, since)) {
    audit.findings.check(
        "P8 outdated alarm",
        run.has_controller_alarm("table_outdated", {loss.time - overlap_window, loss.time}),
        "event {} used a table from before a load step, and no alarm had said so", loss.name);
  }
}

/// Withheld relief must be reported at once, and shed when the frequency leaves room for it.
void check_withheld_relief(const Audit& audit, const ExpectedShed& shed) {
  constexpr Duration relief_time = 10s;
  const RunRecords& run = audit.run;
  const Loss& loss = *shed.loss;
  const Interval after{loss.time, loss.time + relief_time};
  const Interval around{loss.time - catch_up_time, after.to};
  // A later loss of supply can make room for all of the relief.
  const ExpectedShed& latest = audit.sheds[run.find_latest_loss(loss.time + 1s).index];
  const bool is_released = latest.table == shed.table && latest.withheld_feeders.empty() &&
                           std::ranges::all_of(shed.withheld_feeders, [&](FeederId feeder) {
                             return run.is_open(feeder, loss.time + 1s);
                           });
  if (is_released ||
      run.find_extremes({loss.time + 1s, loss.time + 1s}).max_loading_percent <= 100 ||
      !run.can_commit(around) || !has_observer(run, around) ||
      std::ranges::any_of(shed.open_losses,
                          [&](const Loss* open) {
                            return !run.faults.are_connected(
                                open->detectors, {std::min(open->time, around.from), around.to});
                          }) ||
      !run.faults.are_connected(run.list_substations(), around)) {
    return;
  }
  audit.findings.check("P9 withheld relief",
                       run.has_controller_alarm("relief_withheld", {loss.time, loss.time + 1s}),
                       "event {}: relief was withheld, and no alarm said so within 1 s", loss.name);
  const bool is_last =
      loss.index + 1 == run.losses.size() || run.losses[loss.index + 1].time > after.to;
  if (is_last && std::min(loss.returned_at, run.span.to) > after.to) {
    const Outcome end = run.find_extremes({after.to - catch_up_time, after.to});
    audit.findings.check(
        "P9 withheld relief",
        end.max_loading_percent <= 100 ||
            end.max_frequency_hz > high_frequency_pu * run.grid.frequency.nominal_hz ||
            run.sum_opened_mw("relief", {loss.time, after.to}) > 0,
        "event {}: relief was still withheld at {:.2f} Hz", loss.name, end.max_frequency_hz);
  }
}

}  // namespace

void check_overload_alarm(const Audit& audit, const Outcome& outcome) {
  constexpr Duration alarm_time = 3s;
  const RunRecords& run = audit.run;
  const Loss& last = *outcome.losses.back();
  const Interval after{last.time, last.time + alarm_time};
  const Interval around{outcome.losses.front()->time - catch_up_time, after.to};
  if (std::min(last.returned_at, run.span.to) > after.to && run.can_commit(around) &&
      has_observer(run, around) && run.faults.are_connected(run.list_substations(), around)) {
    audit.findings.check("P8 overload alarm",
                         run.has_controller_alarm("entry_insecure", after) ||
                             run.has_controller_alarm("base_overload", after),
                         "event {} left a branch overloaded, and no alarm said so", last.name);
  }
}

void check_warnings(const Audit& audit) {
  for (const ExpectedShed& shed : audit.sheds) {
    check_lost_site(audit, *shed.loss);
    if (shed.table != nullptr) {
      check_outdated_table(audit, shed);
    }
    if (!shed.withheld_feeders.empty() && shed.loss->history_version == shed.table->version) {
      check_withheld_relief(audit, shed);
    }
  }
}

}  // namespace ras::sim::audit
