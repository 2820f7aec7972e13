// P7 for units: the history has each unit that the scheme tripped, and no other.

#include "grid/trippable_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// From a command until the loss that it causes has been detected, at most.
constexpr Duration max_commanded_loss_delay = 2500ms;

void check_stored_trip(const Audit& audit, const UnitCommand& trip) {
  const RunRecords& run = audit.run;
  const Verdict verdict(trip.loss->history->tripped_units.contains(trip.unit), [&] {
    return excuse_if(!could_commit(run, run.get_substation(trip.unit), trip.time),
                     "the substation stopped before it could reach a quorum");
  });
  audit.findings.check("P7 complete history", verdict,
                       "event {}: the trip of unit {} is not in the final history", trip.loss->name,
                       trip.unit);
}

void check_stored_units(const Audit& audit, const HistoryEpisode& episode) {
  const RunRecords& run = audit.run;
  const auto first = std::ranges::find(run.losses, &episode, &Loss::history);
  if (first == run.losses.end()) {
    return;
  }
  const TimePoint from = audit.sheds[first->index].get_first_open_loss().time;
  for (const UnitId unit : episode.tripped_units) {
    const bool is_true = std::ranges::any_of(run.unit_commands, [&](const UnitCommand& command) {
      return command.unit == unit && command.is_real_trip() && command.time >= from &&
             command.time - run.table_life <= first->restored_at &&
             run.find_open_time(unit, command.time) <= command.time + 1s;
    });
    audit.findings.check("P7 true history", is_true,
                         "the history of event {} has unit {} as tripped, but it did not open then",
                         first->name, unit);
  }
}

/// A loss that is stated as commanded sheds nothing, so an earlier entry or an order must have
/// counted its unit.
void check_commanded_loss(const Audit& audit, const Loss& loss) {
  const RunRecords& run = audit.run;
  const Interval before{loss.time - max_commanded_loss_delay, loss.time};
  const auto is_own_unit = [&](UnitId unit) {
    return run.grid.contingencies[loss.contingency].kind == ContingencyKind::line ||
           find_monitoring_contingency(run.grid, unit) == loss.contingency;
  };
  const bool is_counted =
      std::ranges::any_of(run.unit_commands,
                          [&](const UnitCommand& command) {
                            return command.is_real_trip() && is_own_unit(command.unit) &&
                                   before.contains(command.time);
                          }) ||
      std::ranges::any_of(audit.sheds, [&](const ExpectedShed& shed) {
        return shed.table != nullptr && before.contains(shed.loss->time) &&
               std::ranges::any_of(compute_unit_entry(*shed.table, shed.open_losses), is_own_unit);
      });
  // A detector that lacks an event can take the cap to admit units that it withholds.
  const Verdict verdict(is_counted, [&] {
    Excuse excuse = nullptr;
    for (const NodeId detector : loss.detectors) {
      excuse = choose_excuse(excuse, find_missed_loss(run, audit.sheds[loss.index], detector));
    }
    return excuse;
  });
  audit.findings.check("P7 true cause", verdict,
                       "the history has the loss {} as commanded, but nothing selected its unit",
                       loss.name);
}

}  // namespace

void check_unit_history(const Audit& audit) {
  const RunRecords& run = audit.run;
  for (const UnitCommand& command : run.unit_commands) {
    if (command.has_operated && command.loss != nullptr && command.loss->history != nullptr) {
      check_stored_trip(audit, command);
    }
  }
  for (const HistoryEpisode& episode : run.history) {
    check_stored_units(audit, episode);
  }
  for (const Loss& loss : run.losses) {
    if (loss.history_step.is_commanded) {
      check_commanded_loss(audit, loss);
    }
  }
}

}  // namespace ras::sim::audit
