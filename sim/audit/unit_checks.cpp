// The promises for the units that the scheme trips: P1, P2, P4, P5 and P8, and the cap.

#include <algorithm>
#include <ranges>

#include "base/time_units.hpp"
#include "grid/trippable_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

void check_unit_deadline(const Audit& audit, const ExpectedShed& shed, UnitId unit) {
  const RunRecords& run = audit.run;
  const Loss& loss = *shed.loss;
  const auto command = std::ranges::find_if(run.unit_commands, [&](const UnitCommand& item) {
    return item.unit == unit && item.is_real_trip() && item.time >= shed.get_first_open_loss().time;
  });
  const auto time =
      command == run.unit_commands.end() ? std::nullopt : std::optional(command->time);
  // A substation does not command a unit that has just tripped by itself.
  const TimePoint deadline = loss.time + run.trip_deadline;
  const Verdict verdict((time && *time <= deadline) || run.is_open(unit, deadline),
                        [&] { return find_missed_unit(run, shed, unit); });
  if (!audit.findings.check(
          "P2 unit deadline", verdict, "event {}: unit {} was {} on version {}", loss.name,
          get_generator_index(unit),
          time ? fmt::format("commanded after {:.1f} ms", to_milliseconds(*time - loss.time))
               : "never commanded",
          shed.table->version)) {
    audit.count_miss(loss, run.get_substation(unit), run.trip_deadline, time);
  }
  if (time && *time >= loss.time && command->cause == "table") {
    record_latency(audit, loss, run.get_substation(unit), *time);
  }
}

void check_unit_version(const Audit& audit, const UnitCommand& trip) {
  const RunRecords& run = audit.run;
  const std::uint32_t unit = get_generator_index(trip.unit);
  const auto found = run.tables.find(trip.version);
  const bool is_live = found != run.tables.end() && found->second.committed_at <= trip.time &&
                       trip.time <= found->second.snapshot.to + run.table_life + run.trip_deadline;
  if (!audit.findings.check("P1 live unit version", is_live,
                            "event {}: unit {} was commanded on version {}, which was not a "
                            "committed table within its life",
                            trip.loss->name, unit, trip.version)) {
    return;
  }
  const ExpectedShed& shed = audit.sheds[trip.loss->index];
  const Verdict is_same(shed.table == &found->second, [&] {
    return find_disagreement(run, shed, run.get_substation(trip.unit));
  });
  audit.findings.check(
      "P1 one unit version", is_same,
      "event {}: unit {} was commanded on version {}, and other targets on another",
      trip.loss->name, unit, trip.version);
  const bool is_selected =
      std::ranges::any_of(list_open_losses(run, found->second, run.find_latest_loss(trip.time)),
                          [&](const Losses& open) {
                            return compute_unit_entry(found->second, open).contains(trip.unit);
                          });
  audit.findings.check(
      "P8 selected unit",
      {is_selected,
       [&] {
         return choose_excuse(
             excuse_if(shed.alternative_units.contains(trip.unit),
                       "another event was simultaneous or still in flight"),
             compute_unit_entry(found->second, std::array{trip.loss}).contains(trip.unit)
                 ? find_disagreement(run, shed, run.get_substation(trip.unit))
                 : nullptr);
       }},
      "event {}: unit {} was commanded, but version {} does not select it", trip.loss->name, unit,
      trip.version);
}

void check_unit_command(const Audit& audit, const UnitCommand& command) {
  const RunRecords& run = audit.run;
  Findings& findings = audit.findings;
  const std::uint32_t unit = get_generator_index(command.unit);
  const double time_s = to_seconds(command.time - run.span.from);
  findings.check("P8 registered unit", find_trippable_unit(run.grid, command.unit) != nullptr,
                 "unit {} was commanded at {:.3f} s, but is not in trippable_units", unit, time_s);
  if (!findings.check("P8 no unit close", command.is_trip,
                      "unit {} got a close command at {:.3f} s", unit, time_s)) {
    return;
  }
  constexpr std::string_view rule = "P8 real unit cause";
  if (command.is_test) {
    findings.check(rule, !command.has_operated, "test {} opened unit {}", command.event_id, unit);
    return;
  }
  const bool is_table_trip = command.cause == "table";
  const bool is_replacement = command.cause == "makeup" && !command.is_default_makeup();
  if (findings.check(
          rule, command.loss != nullptr && (is_table_trip || is_replacement),
          "unit {} got a {} trip at {:.3f} s for event '{}', which is no loss on a table", unit,
          command.cause, time_s, command.event_id) &&
      is_table_trip && !command.is_expired) {
    const TimePoint latest = run.find_latest_loss(command.time).time;
    findings.check(rule, command.time <= latest + compute_max_event_age(run),
                   "unit {} was commanded at {:.3f} s for event {}", unit, time_s,
                   command.loss->name);
    check_unit_version(audit, command);
  }
}

/// A unit that has returned must not be commanded again for the event that opened it.
void check_unit_operations(const Audit& audit) {
  std::map<std::pair<UnitId, const Loss*>, TimePoint> opening_times;
  for (const UnitCommand& command : audit.run.unit_commands) {
    if (!command.is_real_trip() || command.loss == nullptr) {
      continue;
    }
    const auto opening = opening_times.find({command.unit, command.loss});
    const bool is_repeat = opening != opening_times.end() &&
                           (command.has_operated || !audit.run.is_open(command.unit, command.time));
    audit.findings.check("P4 single unit operation", !is_repeat,
                         "event {}: unit {} was commanded again after it had opened",
                         command.loss->name, get_generator_index(command.unit));
    if (command.has_operated) {
      opening_times.try_emplace({command.unit, command.loss}, command.time);
    }
  }
}

/// Whether something can have moved the unit's governor between the snapshot and the trip.
bool has_disturbance(const RunRecords& run, const Table& table, const UnitCommand& trip) {
  constexpr double deadband_hz = 0.02;
  const Interval interval{table.snapshot.from - run.telemetry_period, trip.moved_at};
  const Outcome extremes = run.find_extremes({interval.from, trip.time});
  const double nominal_hz = run.grid.frequency.nominal_hz;
  const auto is_switching = [&](const Command& other) {
    return other.has_operated && other.loss != trip.loss && interval.contains(other.moved_at);
  };
  return extremes.min_frequency_hz < nominal_hz - deadband_hz ||
         extremes.max_frequency_hz > nominal_hz + deadband_hz ||
         run.faults.has_step({"step_load", "restore", "close_by_hand"}, interval) ||
         std::ranges::any_of(run.losses,
                             [&](const Loss& loss) {
                               return &loss != trip.loss && !loss.is_commanded &&
                                      interval.contains(loss.time);
                             }) ||
         std::ranges::any_of(run.commands | std::views::join, is_switching) ||
         std::ranges::any_of(run.unit_commands, is_switching);
}

/// What the commands for some losses have opened, replacements included.
struct TrippedGeneration {
  double measured_mw = 0;
  /// The same, but a unit that a disturbance has moved counts with its output at the snapshot.
  double undisturbed_mw = 0;
};

constexpr Excuse governor_excuse = "a disturbance had moved the units since the snapshot";

TrippedGeneration sum_tripped_mw(const RunRecords& run, const Losses& losses) {
  TrippedGeneration tripped;
  for (const UnitCommand& trip : run.unit_commands) {
    if (trip.has_operated && std::ranges::count(losses, trip.loss) > 0) {
      const auto table = run.tables.find(trip.version);
      tripped.measured_mw += trip.load_mw;
      tripped.undisturbed_mw +=
          table != run.tables.end() && has_disturbance(run, table->second, trip)
              ? table->second.rule.get_unit_mw(trip.unit)
              : trip.load_mw;
    }
  }
  return tripped;
}

/// Whether the unit has tripped by itself before any command after the time could open it.
bool is_lost_before_its_trip(const RunRecords& run, UnitId unit, TimePoint time) {
  constexpr Duration max_opening_time = 300ms;
  const Interval opening{time, time + max_opening_time};
  return run.is_open(unit, opening.to) &&
         std::ranges::none_of(run.unit_commands, [&](const UnitCommand& command) {
           return command.unit == unit && command.has_operated && opening.contains(command.time);
         });
}

/// The sheds are those of one episode. Load is judged by itself, so neither can offset the other.
void check_generation_total(const Audit& audit, std::span<const ExpectedShed> sheds) {
  const RunRecords& run = audit.run;
  Losses losses;
  std::set<UnitId> counted;
  double entry_mw = 0;
  double unavailable_mw = 0;
  double alternative_mw = 0;
  for (const ExpectedShed& shed : sheds) {
    losses.push_back(shed.loss);
    const Interval deadline{shed.loss->time, shed.loss->time + run.trip_deadline};
    for (const UnitId unit : shed.unit_targets) {
      if (counted.insert(unit).second && !is_lost_before_its_trip(run, unit, shed.loss->time)) {
        const double output_mw = shed.table->rule.get_unit_mw(unit);
        const bool is_unavailable =
            !run.is_open(unit, deadline.to) &&
            (run.faults.is_unit_jammed(unit, deadline) || find_missed_unit(run, shed, unit));
        entry_mw += output_mw;
        unavailable_mw += is_unavailable ? output_mw : 0;
      }
    }
    for (const UnitId unit : shed.alternative_units) {
      alternative_mw += shed.table->rule.get_unit_mw(unit);
    }
  }
  const auto [measured_mw, undisturbed_mw] = sum_tripped_mw(run, losses);
  if (entry_mw == 0 && measured_mw == 0) {
    return;
  }
  const auto is_within = [](double tripped_mw, double min_mw, double max_mw) {
    return tripped_mw >= (1 - shed_tolerance) * min_mw &&
           tripped_mw <= (1 + shed_tolerance) * max_mw;
  };
  const Verdict verdict(
      is_within(measured_mw, entry_mw, entry_mw), [&, tripped_mw = undisturbed_mw] {
        const double min_mw = entry_mw - unavailable_mw;
        return choose_excuse(excuse_if(is_within(tripped_mw, entry_mw, entry_mw), governor_excuse),
                             excuse_if(is_within(tripped_mw, min_mw, entry_mw),
                                       "the missing units were jammed or could not be reached"),
                             excuse_if(is_within(tripped_mw, min_mw, entry_mw + alternative_mw),
                                       "another event was simultaneous or still in flight"));
      });
  audit.findings.check(measured_mw < entry_mw ? "P5 generation deficit" : "P5 generation excess",
                       verdict,
                       "episode of event {}: {:.1f} MW of units tripped, for an entry of {:.1f} MW",
                       losses.front()->name, measured_mw, entry_mw);
}

void check_generation_cap(const Audit& audit, const ExpectedShed& shed) {
  if (const TrippedGeneration tripped = sum_tripped_mw(audit.run, shed.open_losses);
      tripped.measured_mw > 0) {
    const double cap_mw = audit.run.grid.max_generation_trip_mw.value_or(0);
    audit.findings.check(
        "P5 generation cap",
        {tripped.measured_mw <= cap_mw,
         [&] { return excuse_if(tripped.undisturbed_mw <= cap_mw, governor_excuse); }},
        "event {}: its episode has tripped {:.1f} MW of units, but "
        "max_generation_trip_mw is {:.1f}",
        shed.loss->name, tripped.measured_mw, cap_mw);
  }
}

}  // namespace

void check_units(const Audit& audit) {
  for (const UnitCommand& command : audit.run.unit_commands) {
    check_unit_command(audit, command);
  }
  check_unit_operations(audit);
  auto episode_begin = audit.sheds.begin();
  for (auto shed = audit.sheds.begin(); shed != audit.sheds.end(); ++shed) {
    for (const UnitId unit : shed->unit_targets) {
      check_unit_deadline(audit, *shed, unit);
    }
    check_generation_cap(audit, *shed);
    const auto next = shed + 1;
    if (next == audit.sheds.end() || std::ranges::count(next->open_losses, shed->loss) == 0) {
      check_generation_total(audit, {std::exchange(episode_begin, next), next});
    }
  }
}

}  // namespace ras::sim::audit
