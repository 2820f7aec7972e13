// The promises for the units that the scheme trips: P1, P2, P4, P5 and P8, and the cap.

#include <algorithm>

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
  const Verdict verdict(time && *time <= loss.time + run.trip_deadline,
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

/// The output that the commands for the losses have removed, replacements included.
double sum_tripped_mw(const RunRecords& run, const Losses& losses) {
  double tripped_mw = 0;
  for (const UnitCommand& command : run.unit_commands) {
    const bool counts = command.has_operated && std::ranges::count(losses, command.loss) > 0;
    tripped_mw += counts ? command.load_mw : 0;
  }
  return tripped_mw;
}

/// The sheds are those of one episode. Load is judged by itself, so neither can offset the other.
void check_generation_total(const Audit& audit, std::span<const ExpectedShed> sheds) {
  const RunRecords& run = audit.run;
  Losses losses;
  std::map<UnitId, double> targets_mw;
  double entry_mw = 0;
  double unavailable_mw = 0;
  for (const ExpectedShed& shed : sheds) {
    losses.push_back(shed.loss);
    for (const UnitId unit : shed.unit_targets) {
      const double output_mw = shed.table->rule.get_unit_mw(unit);
      if (targets_mw.emplace(unit, output_mw).second) {
        const Interval deadline{shed.loss->time, shed.loss->time + run.trip_deadline};
        const bool is_unavailable =
            !run.is_open(unit, deadline.to) &&
            (run.faults.is_unit_jammed(unit, deadline) || find_missed_unit(run, shed, unit));
        entry_mw += output_mw;
        unavailable_mw += is_unavailable ? output_mw : 0;
      }
    }
  }
  const double tripped_mw = sum_tripped_mw(run, losses);
  if (entry_mw == 0 && tripped_mw == 0) {
    return;
  }
  const Verdict verdict(std::abs(tripped_mw - entry_mw) <= shed_tolerance * entry_mw, [&] {
    return excuse_if(
        tripped_mw < entry_mw && tripped_mw >= (1 - shed_tolerance) * (entry_mw - unavailable_mw),
        "the missing units were jammed or could not be reached");
  });
  audit.findings.check("P5 generation total", verdict,
                       "episode of event {}: {:.1f} MW of units tripped, for an entry of {:.1f} MW",
                       losses.front()->name, tripped_mw, entry_mw);
}

void check_generation_cap(const Audit& audit, const ExpectedShed& shed) {
  if (const double tripped_mw = sum_tripped_mw(audit.run, shed.open_losses); tripped_mw > 0) {
    const double cap_mw = audit.run.grid.max_generation_trip_mw.value_or(0);
    audit.findings.check("P5 generation cap", tripped_mw <= cap_mw,
                         "event {}: its episode has tripped {:.1f} MW of units, but "
                         "max_generation_trip_mw is {:.1f}",
                         shed.loss->name, tripped_mw, cap_mw);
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
