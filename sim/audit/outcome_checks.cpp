// P8 and P9: how the grid fared, from the grid simulator's own solution.

#include <numeric>
#include <ranges>

#include "grid/frequency_response.hpp"
#include "grid/islands.hpp"
#include "grid/power_flow.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// The local default is sized for one branch outage, and for this many losses of supply.
constexpr std::size_t max_default_loss_count = 3;
constexpr double max_island_pu = 1.03;
constexpr Excuse unverified_excuse =
    "the table does not vouch for branch flows after so many losses";

/// The sheds that decide an outcome: those of its losses, and of earlier ones that still stand and
/// that its first table cannot have measured.
using Sheds = std::vector<const ExpectedShed*>;

/// Whether the table gave up a substation, in the zone of the loss, only because the controllers
/// could not hear it. The event reached it, so the feeders were not too few.
bool has_unused_substation(const RunRecords& run, const ExpectedShed& shed) {
  const GridModel& grid = run.grid;
  const SubstationId site =
      grid.detector_sites[grid.contingencies[shed.loss->contingency].detector_site];
  std::set<NodeId> armed;
  for (const FeederId feeder : shed.table->feeder_lists | std::views::join) {
    armed.insert(run.get_substation(feeder));
  }
  for (FeederId id = 0; id < grid.feeders.size(); ++id) {
    const NodeId node = run.get_substation(id);
    if (grid.get_feeder_zone(id) == grid.substations[site].zone && !armed.contains(node) &&
        !grid.feeders[id].is_protected && grid.feeders[id].load_mw > 0 &&
        run.find_open_time(id, shed.table->snapshot.from) > shed.loss->time + run.trip_deadline &&
        run.faults.is_running(node, {shed.table->snapshot.from - catch_up_time, shed.loss->time}) &&
        !run.faults.is_connected(node, shed.table->snapshot) &&
        !run.is_degraded(node, *shed.loss) &&
        std::ranges::any_of(shed.loss->detectors, [&](NodeId detector) {
          return run.faults.has_path(detector, node, {shed.table->snapshot.from, shed.loss->time});
        })) {
      return true;
    }
  }
  return false;
}

/// The drop of the frequency that is due to the units which the losses cut off, and which no
/// contingency accounts for, such as a plant that loses its last parallel circuit.
double compute_separation_drop_hz(const GridModel& grid, const ContingencySet& losses) {
  Topology topology(grid);
  const Islands before = find_islands(grid, topology.branches);
  for (const ContingencyId id : losses) {
    const Contingency& contingency = grid.contingencies[id];
    Topology alone(grid);
    alone.set_in_service(contingency, false);
    if (find_islands(grid, alone.branches).first_buses.size() == before.first_buses.size()) {
      topology.set_in_service(contingency, false);
    }
  }
  const Islands after = find_islands(grid, topology.branches);
  double separated_mw = 0;
  for (std::size_t unit = 0; unit < grid.generators.size(); ++unit) {
    if (const BusIndex bus = grid.generators[unit].bus;
        before.bus_islands[bus] == 0 && after.bus_islands[bus] != 0) {
      separated_mw += grid.generators[unit].output_mw;
      topology.generators[unit] = false;
    }
  }
  const std::vector<double> loads_mw = get_nominal_loads(grid);
  const FrequencyResponse response = compute_frequency_response(
      grid, topology, std::reduce(loads_mw.begin(), loads_mw.end()), get_nominal_setpoints(grid));
  return compute_max_drop_hz(response, separated_mw, 0, 0s);
}

ContingencySet list_open_contingencies(const ExpectedShed& shed) {
  const auto contingencies = shed.open_losses | std::views::transform(&Loss::contingency);
  return {contingencies.begin(), contingencies.end()};
}

/// A table states no deficit for such a plant, so its loss must account for the low frequency.
Excuse find_separated_plant(const RunRecords& run, const ExpectedShed& shed, double nadir_hz) {
  const ContingencySet open = list_open_contingencies(shed);
  const double first_stage_hz = run.grid.frequency.get_first_stage_hz();
  return excuse_if(shed.table != nullptr && nadir_hz <= first_stage_hz &&
                       shed.table->rule.is_alarmed(open) &&
                       nadir_hz + compute_separation_drop_hz(run.grid, open) > first_stage_hz,
                   "the table had alarmed the case, and its lines cut off a plant");
}

/// What the table itself stated, before the loss, that it could not secure.
Excuse find_table_statement(const RunRecords& run, const ExpectedShed& shed,
                            bool is_frequency_secure) {
  if (shed.table == nullptr) {
    return nullptr;
  }
  const ContingencySet open = list_open_contingencies(shed);
  const auto is_closed = [&](auto actuator) {
    return !run.is_open(actuator, shed.loss->time + overlap_window);
  };
  const ReferenceTable& rule = shed.table->rule;
  const std::set<UnitId> units = compute_unit_entry(*shed.table, shed.open_losses);
  const bool has_withheld_unit =
      std::ranges::any_of(shed.alternative_units, is_closed) ||
      !std::ranges::includes(units, compute_unit_entry(*shed.table, std::array{shed.loss}));
  return choose_excuse(
      excuse_if(rule.is_alarmed(open) && (is_frequency_secure || rule.states_deficit(open)) &&
                    !has_unused_substation(run, shed),
                is_frequency_secure ? "the table had alarmed the case"
                                    : "the table had alarmed the case, and stated a deficit"),
      excuse_if(is_frequency_secure && (!shed.withheld_feeders.empty() || has_withheld_unit ||
                                        std::ranges::any_of(shed.alternative_feeders, is_closed)),
                "the storm budget withheld relief"),
      excuse_if(is_frequency_secure && !rule.is_checked(open), unverified_excuse));
}

/// The flag told the operators beforehand that only the local default protects the grid.
Excuse find_default_limit(const RunRecords& run, const Sheds& sheds, bool is_loading_secure,
                          bool is_frequency_secure) {
  const bool is_degraded = std::ranges::any_of(run.list_substations(), [&](NodeId node) {
    return std::ranges::any_of(
        sheds, [&](const ExpectedShed* shed) { return run.is_degraded(node, *shed->loss); });
  });
  const bool has_open_feeder = std::ranges::any_of(
      std::views::iota(FeederId{0}, static_cast<FeederId>(run.commands.size())),
      [&](FeederId feeder) { return run.is_open(feeder, sheds.front()->loss->time); });
  if (is_degraded && is_frequency_secure &&
      run.default_alarmed_cases.contains({sheds.back()->loss->contingency})) {
    return "substations were flagged degraded, and the default had alarmed the case";
  }
  return excuse_if(is_degraded && (has_open_feeder ||
                                   sheds.size() > (is_loading_secure ? max_default_loss_count : 1)),
                   "substations were flagged degraded, and the case exceeds the default's design");
}

/// Whether a table had named each overloaded branch, with a limit that still holds.
bool has_only_base_overloads(const Outcome& outcome, const Sheds& sheds) {
  return !outcome.overloads_mw.empty() &&
         std::ranges::all_of(outcome.overloads_mw, [&](const auto& overload) {
           return std::ranges::any_of(sheds, [&](const ExpectedShed* shed) {
             return shed->table != nullptr &&
                    shed->table->overload_limits_mw.contains(overload.first) &&
                    overload.second <= shed->table->overload_limits_mw.at(overload.first);
           });
         });
}

/// Whether feeders closed while the last event was in flight, and healthy controllers then left the
/// overload alone. No table could prevent it, but they could relieve it or propose that.
bool has_ignored_reclose(const RunRecords& run, const Outcome& outcome) {
  const Loss& loss = *outcome.losses.back();
  const Interval flight{loss.time, loss.time + run.trip_deadline};
  const Interval after{loss.time, loss.time + 3s};
  bool has_close = false;
  for (const Command& command : run.commands | std::views::join) {
    if ((command.cause == "makeup" || command.cause == "relief") && after.contains(command.time)) {
      return false;
    }
    has_close |= !command.is_trip && command.has_operated && flight.contains(command.moved_at);
  }
  return has_close && after.to <= run.span.to && run.telemetry_period <= 1s &&
         outcome.max_frequency_hz < high_frequency_pu * run.grid.frequency.nominal_hz &&
         run.can_commit({after.from - catch_up_time, after.to}) &&
         run.faults.are_connected(run.list_substations(), after) &&
         !run.faults.has_heavy_loss(after) &&
         !run.has_controller_alarm("overload_unrelieved", after) &&
         !run.faults.has_step({"step_load", "restore", "close_by_hand"}, after);
}

Excuse find_insecurity_excuse(const Audit& audit, const Outcome& outcome, bool is_loading_secure,
                              bool is_frequency_secure) {
  const RunRecords& run = audit.run;
  const TimePoint start = outcome.losses.front()->time;
  const Table* const table = audit.sheds[outcome.losses.front()->index].table;
  // A table sheds only at an event, so it cannot arrest a fall that an earlier loss began.
  const bool is_still_falling =
      !is_frequency_secure &&
      run.find_extremes({start, start}).min_frequency_hz <
          run.find_extremes({start - 500ms, start - 500ms}).min_frequency_hz;
  const TimePoint recent = is_still_falling ? start - run.table_life : start;
  const TimePoint from =
      table == nullptr ? TimePoint::min() : std::min(table->snapshot.from, recent);
  Sheds sheds;
  for (const ExpectedShed& shed : std::span(audit.sheds).first(outcome.losses.back()->index + 1)) {
    if (shed.loss->returned_at >= start && shed.loss->time >= from) {
      sheds.push_back(&shed);
    }
  }
  const auto find_in_sheds = [&](auto find_excuse, auto... arguments) {
    Excuse excuse = nullptr;
    for (auto shed = sheds.begin(); shed != sheds.end() && excuse == nullptr; ++shed) {
      excuse = find_excuse(run, **shed, arguments...);
    }
    return excuse;
  };
  return choose_excuse(excuse_if(is_frequency_secure && has_only_base_overloads(outcome, sheds),
                                 "the table had alarmed the branch as overloaded with no event"),
                       find_in_sheds(find_table_statement, is_frequency_secure),
                       find_in_sheds(find_separated_plant, outcome.min_frequency_hz),
                       find_in_sheds(find_missed_target),
                       excuse_if(!is_frequency_secure || !has_ignored_reclose(run, outcome),
                                 find_in_sheds(find_unmeasured_change)),
                       find_default_limit(run, sheds, is_loading_secure, is_frequency_secure),
                       find_default_disagreement(run, *outcome.losses.front()));
}

/// An alarm counts only if it is of the lines that have made a new island, or of the losses outside
/// the main island.
Excuse find_island_excuse(const Audit& audit, const Outcome& outcome,
                          const Outcome::Island& island) {
  const RunRecords& run = audit.run;
  const auto is_cause = [&](const Loss* loss) {
    const Contingency& contingency = run.grid.contingencies[loss->contingency];
    const auto sample = run.samples.lower_bound(loss->time);
    return island.is_new ? contingency.kind == ContingencyKind::line
                         : sample != run.samples.end() &&
                               sample->second.island_frequencies_hz.contains(
                                   run.grid.detector_sites[contingency.detector_site]);
  };
  Excuse excuse = find_insecurity_excuse(audit, outcome, true, false);
  for (const Loss* const loss : outcome.losses | std::views::filter(is_cause)) {
    const ExpectedShed& shed = audit.sheds[loss->index];
    if (shed.table == nullptr) {
      const auto is_degraded = [&](NodeId node) { return run.is_degraded(node, *loss); };
      excuse =
          choose_excuse(excuse, excuse_if(std::ranges::any_of(run.list_substations(), is_degraded),
                                          "the local default protects no other island"));
      continue;
    }
    ContingencySet causes;
    for (const Loss* const open : shed.open_losses | std::views::filter(is_cause)) {
      causes.insert(open->contingency);
    }
    excuse = choose_excuse(
        excuse,
        excuse_if(shed.table->rule.is_alarmed(causes), "the table had alarmed the island's losses"),
        excuse_if(!shed.table->rule.is_checked(causes),
                  "the table does not vouch for an island after so many losses"));
  }
  return excuse;
}

/// A target that has been open since before the table's snapshot sheds nothing. One that a
/// restoration was about to close is absent from the grid, as its trip would make it.
void check_armed_feeders(const Audit& audit, const ExpectedShed& shed) {
  const RunRecords& run = audit.run;
  for (const FeederId feeder : shed.targets) {
    const Command* const last =
        run.find_last_operation(feeder, shed.loss->time + run.trip_deadline);
    const Interval snapshot = shed.table->snapshot;
    // A host that rejoins starts with closed breakers, and records no close.
    const bool has_opened_late =
        std::ranges::any_of(run.commands[feeder], [&](const Command& command) {
          return command.is_trip && command.has_operated && command.loss != nullptr &&
                 Interval{shed.loss->time, shed.loss->time + 4 * run.trip_deadline}.contains(
                     command.time);
        });
    const Verdict verdict(
        last == nullptr || !last->is_trip || has_opened_late ||
            shed.table->reclosing_feeders.contains(feeder) ||
            last->time >= std::min(snapshot.from, shed.get_first_open_loss().time),
        [&] {
          const Interval since{snapshot.from, shed.loss->time};
          return excuse_if(!run.faults.is_connected(run.get_substation(feeder), since) ||
                               run.faults.has_heavy_loss(since) ||
                               std::ranges::none_of(
                                   run.faults.get_controllers(),
                                   [&](NodeId node) { return run.faults.is_running(node, since); }),
                           "the controllers could not hear the substation");
        });
    audit.findings.check("P8 closed targets", verdict,
                         "event {}: version {} arms feeder {}, which was open at its snapshot",
                         shed.loss->name, shed.table->version, feeder);
  }
}

}  // namespace

void check_outcomes(const Audit& audit) {
  const RunRecords& run = audit.run;
  for (const Outcome& outcome : run.outcomes) {
    const Loss& first = *outcome.losses.front();
    const bool is_loading_secure = outcome.max_loading_percent <= 100;
    const bool is_frequency_secure =
        outcome.min_frequency_hz > run.grid.frequency.get_first_stage_hz();
    const Verdict verdict(is_loading_secure && is_frequency_secure, [&] {
      return find_insecurity_excuse(audit, outcome, is_loading_secure, is_frequency_secure);
    });
    audit.findings.check(
        "P8 secure grid", verdict,
        "after the {} events from {} the loading was {:.1f}% and the nadir {:.2f} Hz",
        outcome.losses.size(), first.name, outcome.max_loading_percent, outcome.min_frequency_hz);
    for (const Outcome::Island& island : outcome.islands) {
      const FrequencyModel& frequency = run.grid.frequency;
      const bool is_secure = island.is_energized &&
                             island.min_frequency_hz > frequency.get_first_stage_hz() &&
                             island.max_frequency_hz <= max_island_pu * frequency.nominal_hz;
      audit.findings.check("P8 secure island",
                           {is_secure, [&] { return find_island_excuse(audit, outcome, island); }},
                           "after the {} events from {} an island was {} from {:.2f} to {:.2f} Hz",
                           outcome.losses.size(), first.name,
                           island.is_energized ? "running" : "de-energized",
                           island.min_frequency_hz, island.max_frequency_hz);
    }
    if (verdict.excuse == unverified_excuse) {
      check_overload_alarm(audit, outcome);
    }
  }
  for (const ExpectedShed& shed : audit.sheds) {
    if (shed.loss->is_reported) {
      check_armed_feeders(audit, shed);
    }
  }
}

}  // namespace ras::sim::audit
