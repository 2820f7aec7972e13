// P8: the frequency loop sheds only from a grid that was heading below its security limit, and
// leaves no large surplus. This uses the true frequency and the grid's own dynamics, and nothing of
// the loop's rule.

#include <cmath>
#include <ranges>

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
/// From a trip command until its load is gone.
constexpr Duration max_opening_time = 50ms;
/// The loop cannot know the deficit exactly. Its surplus may raise the frequency by this much.
constexpr double max_loop_rise_pu = 0.02;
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

/// The grid between two samples of its true frequency.
struct FrequencyStep {
  Interval interval;
  FrequencyState state;
  double deficit_mw = 0;
};

/// Those that end within the interval.
std::vector<FrequencyStep> list_frequency_steps(const RunRecords& run,
                                                const FrequencyResponse& response,
                                                Interval interval) {
  const FrequencyModel& frequency = run.grid.frequency;
  std::vector<FrequencyStep> steps;
  FrequencyState state;
  std::optional<TimePoint> previous_time;
  for (const auto& [sample_time, sample] : run.samples) {
    if (sample_time > interval.to) {
      break;
    }
    const Interval step{previous_time.value_or(sample_time), sample_time};
    const double step_s = to_seconds(step.to - step.from);
    const double drop_hz = frequency.nominal_hz - sample.frequency_hz;
    const double fall_hz_per_s = step_s > 0 ? (drop_hz - state.drop_hz) / step_s : 0;
    state = {drop_hz, std::lerp(drop_hz, state.lagged_drop_hz,
                                std::exp(-step_s / frequency.governor_time_constant_s))};
    if (sample_time >= interval.from) {
      steps.push_back({step, state, infer_deficit_mw(response, state, fall_hz_per_s)});
    }
    previous_time = sample_time;
  }
  return steps;
}

/// The lowest frequency that any state of the last max_meter_lag would reach with no further shed.
double predict_nadir_hz(const RunRecords& run, TimePoint time) {
  const FrequencyResponse response = compute_remaining_response(run, time);
  double max_drop_hz = 0;
  for (const FrequencyStep& step :
       list_frequency_steps(run, response, {time - max_meter_lag, time + max_sample_lead})) {
    // The slope after a loss does not yet show the entry that is about to open.
    const Interval pending{step.interval.from, step.interval.to + run.trip_deadline};
    const double deficit_mw = step.deficit_mw - run.sum_opened_mw("table", pending) -
                              run.sum_opened_mw("default", pending);
    max_drop_hz =
        std::max(max_drop_hz, predict_extremes(response, step.state, deficit_mw).max_drop_hz);
  }
  return run.grid.frequency.nominal_hz - max_drop_hz;
}

/// The loop's trips of one fall, in the order of their times.
using LoopShed = std::vector<const Command*>;

void check_loop_amount(const Audit& audit, const LoopShed& trips) {
  const RunRecords& run = audit.run;
  const Interval interval{trips.front()->time, trips.back()->time};
  const FrequencyResponse response = compute_remaining_response(run, interval.to);
  double deficit_mw = 0;
  for (const FrequencyStep& step : list_frequency_steps(
           run, response, {interval.from - max_meter_lag, interval.to + max_sample_lead})) {
    const double removed_mw =
        run.sum_opened_mw("frequency_loop", {interval.from, step.interval.from - max_opening_time});
    deficit_mw = std::max(deficit_mw, step.deficit_mw + removed_mw);
  }
  double max_feeder_mw = 0;
  for (const Command* const trip : trips) {
    max_feeder_mw = std::max(max_feeder_mw, trip->has_operated ? trip->load_mw : 0);
  }
  // One feeder, and the surplus that the governors hold within max_loop_rise_pu.
  const double tolerance_mw =
      max_feeder_mw +
      compute_max_surplus_mw(response, max_loop_rise_pu * run.grid.frequency.nominal_hz);
  const double shed_mw = run.sum_opened_mw("frequency_loop", interval);
  audit.findings.check(
      "P8 frequency loop bound", shed_mw <= deficit_mw + tolerance_mw,
      "the frequency loop shed {:.1f} MW from {:.3f} s, for a deficit of {:.1f} MW", shed_mw,
      to_seconds(interval.from - run.span.from), deficit_mw);
}

/// The records do not give an island's inertia, so this judges only the frequency that it had.
void check_island_trip(const Audit& audit, const Command& trip) {
  constexpr double max_frequency_pu = 0.99;
  const RunRecords& run = audit.run;
  const double frequency_hz =
      run.find_extremes({trip.time - max_meter_lag, trip.time + max_sample_lead}, trip.feeder)
          .min_frequency_hz;
  audit.findings.check(
      "P8 needed frequency loop", frequency_hz < max_frequency_pu * run.grid.frequency.nominal_hz,
      "the frequency loop opened feeder {} on an island at {:.2f} Hz", trip.feeder, frequency_hz);
}

}  // namespace

void check_frequency_loop(const Audit& audit) {
  const RunRecords& run = audit.run;
  LoopShed trips;
  for (const Command& trip : run.commands | std::views::join) {
    if (trip.is_trip && trip.cause == "frequency_loop") {
      if (run.is_on_other_island(trip.feeder, trip.time)) {
        check_island_trip(audit, trip);
      } else {
        trips.push_back(&trip);
      }
      audit.findings.check("P8 selected feeder", !run.grid.feeders[trip.feeder].is_protected,
                           "the frequency loop commanded feeder {}, which is protected",
                           trip.feeder);
    }
  }
  const FrequencyModel& frequency = run.grid.frequency;
  const double limit_hz =
      std::lerp(frequency.security_limit_hz, frequency.get_first_stage_hz(), allowed_gap_share);
  std::ranges::stable_sort(trips, {}, &Command::time);
  for (auto first = trips.begin(); first != trips.end();) {
    auto end = first + 1;
    while (end != trips.end() && (*end)->time <= end[-1]->time + max_loop_trip_gap) {
      ++end;
    }
    const double nadir_hz = predict_nadir_hz(run, (*first)->time);
    audit.findings.check(
        "P8 needed frequency loop", nadir_hz < limit_hz,
        "the frequency loop shed at {:.3f} s, from a grid that was heading for {:.2f} Hz",
        to_seconds((*first)->time - run.span.from), nadir_hz);
    check_loop_amount(audit, {first, end});
    first = end;
  }
}

}  // namespace ras::sim::audit
