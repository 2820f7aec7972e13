// P7 and P8: the steps that the scheme reports follow a run-down's physical course.

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// The reported level is the true output of at most this long ago, or ahead.
constexpr Duration max_level_lag = 1500ms;
/// Of the power before the run-down. Until the first step, the whole of the larger share may go.
constexpr double max_level_error = 0.1;
constexpr double max_unreported_share = 0.22;
/// One scan of the relays' values, and the vote.
constexpr Duration max_first_step_lag = 300ms;

/// Whether any detector had been able to see the run-down from its start until the time.
bool was_watched(const RunRecords& run, const Loss& step, TimePoint time) {
  return std::ranges::any_of(step.detectors, [&](NodeId detector) {
    return run.faults.is_running(detector, {step.run_down->started_at, time}) &&
           !run.is_starting(detector, step.run_down->started_at, catch_up_time);
  });
}

/// The level is what the earlier steps have said remains, and stood until the time.
void check_level(const Audit& audit, const Loss& step, double level_kw, TimePoint time,
                 Duration lag, double max_error) {
  const RunDown& course = *step.run_down;
  if (was_watched(audit.run, step, time)) {
    const double output_kw = course.compute_output_kw(time - lag);
    audit.findings.check("P8 reported run-down",
                         level_kw <= output_kw + max_error * course.power_kw,
                         "the run-down of event {} was reported down to {:.1f} MW at {:.3f} s, but "
                         "was down to {:.1f} MW {} ms earlier",
                         step.name, level_kw / 1000, to_seconds(time - audit.run.span.from),
                         output_kw / 1000, lag / 1ms);
  }
}

void check_series(const Audit& audit, const Losses& steps) {
  const RunDown& course = *steps.front()->run_down;
  check_level(audit, *steps.front(), course.power_kw, steps.front()->time, max_first_step_lag,
              max_unreported_share);
  const TimePoint ends_at = course.started_at + course.duration;
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const Loss& step = *steps[index];
    const double level_kw = step.remaining_kw.value_or(0);
    audit.findings.check("P7 true power",
                         level_kw >= course.compute_output_kw(step.time + max_level_lag) -
                                         max_level_error * course.power_kw,
                         "event {} reports that {:.1f} MW remain, but {:.1f} MW did", step.name,
                         level_kw / 1000, course.compute_output_kw(step.time) / 1000);
    const TimePoint until =
        std::min({index + 1 < steps.size() ? steps[index + 1]->time : audit.run.span.to,
                  course.returned_at, audit.run.span.to});
    // The end of the power is an instant again, which the relays' power elements show at once.
    check_level(audit, step, level_kw, until,
                until > ends_at + max_relay_delay ? Duration{} : max_level_lag, max_level_error);
  }
}

/// A recovery ends no higher than the supply truly was before its loss, unless it is redispatched.
/// Within a run-down, a step starts where the one before it has ended.
void check_continuation(const Audit& audit, const Loss& previous, const Loss& step,
                        double initial_kw) {
  const double error_kw = max_level_error * initial_kw + 2000;
  audit.findings.check(
      "P7 true power",
      step.is_recovery() ? step.remaining_kw <= initial_kw + error_kw
                         : std::abs(step.power_kw - previous.remaining_kw.value_or(0)) <= error_kw,
      "event {} goes from {:.1f} to {:.1f} MW, after {} left {:.1f} of {:.1f} MW", step.name,
      step.power_kw / 1000.0, step.remaining_kw.value_or(0) / 1000.0, previous.name,
      previous.remaining_kw.value_or(0) / 1000.0, initial_kw / 1000);
}

void check_continuations(const Audit& audit) {
  // By contingency: the latest line, and the true power before its physical loss and the end of
  // that.
  std::map<ContingencyId, std::tuple<const Loss*, double, TimePoint>> latest;
  for (const Loss& loss : audit.run.losses) {
    auto& [previous, initial_kw, restored_at] = latest[loss.contingency];
    if (previous != nullptr &&
        (loss.is_recovery() || (loss.run_down && previous->run_down &&
                                loss.run_down->started_at == previous->run_down->started_at))) {
      // A restoration of the grid dispatches the supply again.
      if (!loss.is_recovery() || loss.time < restored_at) {
        check_continuation(audit, *previous, loss, initial_kw);
      }
    } else {
      initial_kw = loss.run_down ? loss.run_down->power_kw : loss.power_kw;
      restored_at = loss.restored_at;
    }
    previous = &loss;
  }
}

}  // namespace

void check_run_downs(const Audit& audit) {
  check_continuations(audit);
  std::map<std::pair<ContingencyId, TimePoint>, Losses> series;
  for (const Loss& loss : audit.run.losses) {
    if (loss.run_down && loss.is_reported && !loss.is_recovery()) {
      series[{loss.contingency, loss.run_down->started_at}].push_back(&loss);
    }
  }
  for (const auto& [start, steps] : series) {
    check_series(audit, steps);
  }
}

}  // namespace ras::sim::audit
