// P8: the frequency loop sheds only from a grid that was heading below its security limit. This
// uses the true frequency and the grid's own dynamics, and nothing of the loop's rule.

#include <cmath>
#include <ranges>
#include <utility>

#include "base/time_units.hpp"
#include "grid/frequency_response.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// A later trip belongs to the same fall, which the earlier ones have changed.
constexpr Duration max_loop_trip_gap = 5s;
/// A meter's filter and scan show the grid of up to this long ago.
constexpr Duration max_meter_lag = 1s;
/// The first sample after a trip still shows the fall before it.
constexpr Duration max_sample_lead = 100ms;
/// The delay of a correct shed takes the frequency this share of the gap below the security limit.
constexpr double allowed_gap_share = 0.25;

FrequencyResponse compute_remaining_response(const RunRecords& run, TimePoint time) {
  Topology topology(run.grid);
  for (const Loss& loss : run.losses) {
    if (Interval{loss.time, loss.returned_at}.contains(time)) {
      topology.set_in_service(run.grid.contingencies[loss.contingency], false);
    }
  }
  double load_mw = 0;
  for (FeederId feeder = 0; feeder < run.grid.feeders.size(); ++feeder) {
    load_mw += run.is_open(feeder, time) ? 0 : run.grid.feeders[feeder].load_mw;
  }
  std::vector<double> output_mw;
  output_mw.reserve(run.grid.generators.size());
  for (const Generator& unit : run.grid.generators) {
    output_mw.push_back(unit.output_mw);
  }
  return compute_frequency_response(run.grid, topology, load_mw, output_mw);
}

/// The lowest frequency that any state of the last max_meter_lag would reach with no further shed.
double predict_nadir_hz(const RunRecords& run, TimePoint time) {
  const FrequencyModel& frequency = run.grid.frequency;
  const FrequencyResponse response = compute_remaining_response(run, time);
  // The slope after a loss does not yet show the entry that is about to open.
  const auto sum_entries_mw = [&](Interval step) {
    const Interval pending{step.from, step.to + run.trip_deadline};
    return run.sum_opened_mw("table", pending) + run.sum_opened_mw("default", pending);
  };
  FrequencyState state;
  double max_drop_hz = 0;
  std::optional<TimePoint> previous_time;
  for (const auto& [sample_time, sample] : run.samples) {
    if (sample_time > time + max_sample_lead) {
      break;
    }
    const Interval step{previous_time.value_or(sample_time), sample_time};
    const double step_s = to_seconds(step.to - step.from);
    const double drop_hz = frequency.nominal_hz - sample.frequency_hz;
    const double fall_hz_per_s = step_s > 0 ? (drop_hz - state.drop_hz) / step_s : 0;
    state = {drop_hz, std::lerp(drop_hz, state.lagged_drop_hz,
                                std::exp(-step_s / frequency.governor_time_constant_s))};
    if (sample_time >= time - max_meter_lag) {
      const double deficit_mw =
          infer_deficit_mw(response, state, fall_hz_per_s) - sum_entries_mw(step);
      max_drop_hz =
          std::max(max_drop_hz, predict_extremes(response, state, deficit_mw).max_drop_hz);
    }
    previous_time = sample_time;
  }
  return frequency.nominal_hz - max_drop_hz;
}

}  // namespace

void check_frequency_loop(const Audit& audit) {
  const RunRecords& run = audit.run;
  std::set<TimePoint> times;
  for (const Command& trip : run.commands | std::views::join) {
    if (trip.is_trip && trip.cause == "frequency_loop") {
      times.insert(trip.time);
      audit.findings.check("P8 selected feeder", !run.grid.feeders[trip.feeder].is_protected,
                           "the frequency loop commanded feeder {}, which is protected",
                           trip.feeder);
    }
  }
  const FrequencyModel& frequency = run.grid.frequency;
  const double limit_hz =
      std::lerp(frequency.security_limit_hz, frequency.get_first_stage_hz(), allowed_gap_share);
  for (TimePoint previous = TimePoint::min(); const TimePoint time : times) {
    if (time > std::exchange(previous, time) + max_loop_trip_gap) {
      const double nadir_hz = predict_nadir_hz(run, time);
      audit.findings.check(
          "P8 needed frequency loop", nadir_hz < limit_hz,
          "the frequency loop shed at {:.3f} s, from a grid that was heading for {:.2f} Hz",
          to_seconds(time - run.span.from), nadir_hz);
    }
  }
}

}  // namespace ras::sim::audit
