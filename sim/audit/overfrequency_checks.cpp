// P9: no shed takes the frequency over its limit. A shed that only a reclose kept under the limit
// was too large as well, and needs an excuse.

#include <ranges>

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

constexpr double max_frequency_pu = 1.03;

/// Returns whether the frequency was really high.
bool check_reclose(const Audit& audit, const Command& close) {
  const RunRecords& run = audit.run;
  const Interval measurement{close.time - 1s, close.time + 100ms};
  return audit.findings.check(
      "P8 ordered reclose",
      run.find_extremes(measurement, close.feeder).max_frequency_hz >=
          high_frequency_pu * run.grid.frequency.nominal_hz - 0.01,
      "feeder {} was closed at {:.3f} s, with no restoration and no over-frequency", close.feeder,
      to_seconds(close.time - run.span.from));
}

std::set<std::string> list_trip_causes(const RunRecords& run, Interval interval) {
  std::set<std::string> causes;
  for (const Command& command : run.commands | std::views::join) {
    if (command.is_trip && command.has_operated && interval.contains(command.time)) {
      causes.insert(command.cause);
    }
  }
  return causes;
}

/// Why a substation can have tripped for the loss by another rule than the others.
Excuse find_mixed_shed(const RunRecords& run, const ExpectedShed& shed) {
  Excuse excuse = nullptr;
  for (const Command* const trip : run.trips[shed.loss->index]) {
    if (excuse != nullptr || shed.table == nullptr || shed.targets.contains(trip->feeder)) {
      continue;
    }
    if (trip->cause == "table") {
      excuse = find_disagreement(run, shed, run.get_substation(trip->feeder));
    } else if (trip->cause == "default" &&
               std::ranges::count(run.trips[shed.loss->index], "table", &Command::cause) > 0) {
      excuse = "degraded substations shed beside a table";
    }
  }
  return excuse;
}

/// A missed target explains only the overshoot of the under-frequency stages, which cannot know the
/// deficit.
Excuse find_surplus_excuse(const Audit& audit, const Outcome& outcome, bool has_stage_trips) {
  const RunRecords& run = audit.run;
  const Loss& first = audit.sheds[outcome.losses.front()->index].get_first_open_loss();
  Excuse excuse = nullptr;
  for (const ExpectedShed& shed : std::span(audit.sheds).first(outcome.losses.back()->index + 1)) {
    const Loss& loss = *shed.loss;
    if (excuse == nullptr && loss.index >= first.index) {
      excuse = choose_excuse(find_unmeasured_change(run, shed), find_mixed_shed(run, shed),
                             find_default_disagreement(run, loss));
    }
    if (excuse == nullptr && has_stage_trips && loss.returned_at >= first.time &&
        loss.time >= first.time - run.table_life) {
      excuse = find_missed_target(run, shed);
    }
  }
  return excuse;
}

/// When a supply that was shed for returned with no redispatch. The whole shed is a surplus from
/// then on, whatever its size, and only the reclose can end that.
TimePoint find_supply_return(const RunRecords& run, Interval interval) {
  TimePoint returned_at = interval.to;
  for (const Loss& loss : run.losses) {
    if (loss.returned_at < loss.restored_at && interval.contains(loss.returned_at) &&
        !run.trips[loss.index].empty()) {
      returned_at = std::min(returned_at, loss.returned_at);
    }
  }
  return returned_at;
}

void check_outcome(const Audit& audit, const Outcome& outcome, Interval interval,
                   bool has_reclose) {
  const RunRecords& run = audit.run;
  const Loss& first = *outcome.losses.front();
  const std::set<std::string> causes = list_trip_causes(run, interval);
  double peak_hz = std::max(outcome.max_frequency_hz, run.find_extremes(interval).max_frequency_hz);
  // The surplus of an island that has just separated is no shed's.
  for (const Outcome::Island& island : outcome.islands) {
    peak_hz = std::max(peak_hz, island.is_new ? 0 : island.max_frequency_hz);
  }
  audit.findings.check("P9 over-frequency",
                       peak_hz <= max_frequency_pu * run.grid.frequency.nominal_hz,
                       "after the {} events from {} the frequency reached {:.2f} Hz (trips: {})",
                       outcome.losses.size(), first.name, peak_hz, fmt::join(causes, ", "));
  const Verdict verdict(!has_reclose, [&] {
    return find_surplus_excuse(audit, outcome, causes.contains("underfrequency"));
  });
  audit.findings.check("P9 no reclose", verdict,
                       "the {} events from {} shed so much that feeders were reclosed (trips: {})",
                       outcome.losses.size(), first.name, fmt::join(causes, ", "));
}

}  // namespace

void check_overfrequency(const Audit& audit) {
  const RunRecords& run = audit.run;
  std::vector<TimePoint> reclose_times;
  for (const Command& command : run.commands | std::views::join) {
    if (run.is_automatic_reclose(command) && check_reclose(audit, command)) {
      reclose_times.push_back(command.time);
    }
  }
  for (auto outcome = run.outcomes.begin(); outcome != run.outcomes.end(); ++outcome) {
    const Interval interval{outcome->losses.front()->time, outcome + 1 == run.outcomes.end()
                                                               ? TimePoint::max()
                                                               : outcome[1].losses.front()->time};
    const Interval outage{interval.from, find_supply_return(run, interval)};
    check_outcome(
        audit, *outcome, interval,
        std::ranges::any_of(reclose_times, [&](TimePoint time) { return outage.contains(time); }));
  }
}

}  // namespace ras::sim::audit
