// P8: why a feeder trips, and whether the shed secures the grid.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// 0.2% each second, for the life of a table.
constexpr double max_drift = 0.02;
/// With the error of an estimated clock.
constexpr Duration max_trip_age = limits::event_life + 100ms;
constexpr Duration max_makeup_age = 10s;

void check_trip_cause(const Analysis& analysis, const CommandTrace& trace, Findings& findings) {
  const BreakerCommand& command = trace.command;
  const auto describe = [&] { return describe_command(trace); };
  if (command.cause == TripCause::underfrequency) {
    const FrequencyModel& frequency = analysis.trace.model->frequency;
    const auto stage = analysis.trace.model->feeders[command.feeder].underfrequency_stage;
    const auto is_low = [&](double drop_hz) {
      return stage &&
             frequency.nominal_hz - drop_hz < frequency.underfrequency_stages_hz[*stage] + 1e-4;
    };
    findings.check("P8 real cause",
                   analysis.trace.frequency_drop_hz.is_ever(trace.time - 1s, trace.time, is_low),
                   describe);
    return;
  }
  const DetectionTrace* const detection =
      command.event ? analysis.find_detection(*command.event) : nullptr;
  findings.check("P8 real cause", detection != nullptr && detection->time <= trace.time, describe);
  const NodeTrace& node = analysis.trace.get_feeder_node(command.feeder);
  if (detection != nullptr &&
      findings.assume("P8 live event",
                      can_reject_replay(analysis.trace, node, detection->id, trace.time))) {
    const Duration max_age = command.cause == TripCause::makeup ? max_makeup_age : max_trip_age;
    findings.check("P8 live event", trace.time <= detection->time + max_age, describe);
  }
}

/// Whether the table was computed for these breaker positions.
bool matches_state(const GridModel& model, const TableDetails& details, const GridState& state) {
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if ((details.feeder_kw[feeder] == 0) != state.open_feeders[feeder]) {
      return false;
    }
  }
  return state.lost_elements.empty() && details.open_branches.empty() &&
         details.open_generators.empty();
}

/// Measurements from before and after a reclose can meet in one snapshot.
bool matches_generation(const TableDetails& details, const DetectionTrace& detection) {
  return std::ranges::equal(details.generator_mw, detection.generator_mw_before,
                            [](double table_mw, double true_mw) {
                              return std::abs(table_mw - true_mw) <= max_drift * std::abs(true_mw);
                            });
}

bool is_shed_on_time(const Analysis& analysis, const Prefix& episode, const TableId& table) {
  std::set<ContingencyId> contingencies;
  return std::ranges::all_of(episode, [&](const AnalyzedEvent& event) {
    contingencies.insert(event.record.id.contingency);
    return (analysis.compute_entry(table, contingencies) &
            ~event.detection->state_after.open_feeders)
        .none();
  });
}

void check_grid_security(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  const GridModel& model = *analysis.trace.model;
  const GridState& before = episode.front().detection->state_before;
  const DetectionTrace& last = *episode.back().detection;
  const std::set<ContingencyId> contingencies = episode.list_contingencies();
  const TableId table = analysis.uses_default(episode)
                            ? analysis.list_tables(default_version, last.time).back()
                            : episode.get_pin();
  const bool is_as_planned =
      matches_state(model, analysis.trace.tables.at(table).content.details, before) &&
      contingencies.size() == episode.size() && last.state_after.lost_elements == contingencies &&
      last.state_after.open_feeders ==
          (before.open_feeders | analysis.compute_entry(table, contingencies)) &&
      is_shed_on_time(analysis, episode, table) &&
      (table.version == default_version ||
       matches_generation(analysis.trace.tables.at(table).content.details,
                          *episode.front().detection));
  // Arming verifies singles, pairs and triples.
  if (!findings.assume("P8 branch ratings",
                       is_as_planned && episode.size() <= 3 &&
                           !analysis.get_table(table).is_alarmed(contingencies))) {
    return;
  }
  const auto describe = [&] {
    return fmt::format("loading {:.1f}% and {:.2f} Hz after {}, version {}",
                       last.max_loading_percent, last.min_frequency_hz, describe_event(last),
                       table.version);
  };
  findings.check("P8 branch ratings", last.max_loading_percent <= 100, describe);
  // The frequency model has no redispatch for load that is still shed: it takes a lost unit's
  // scheduled output, where the power flow and the table have its reduced one.
  if (findings.assume("P8 frequency", before.open_feeders.none())) {
    findings.check("P8 frequency",
                   last.min_frequency_hz > model.frequency.underfrequency_stages_hz.front(),
                   describe);
  }
}

}  // namespace

void check_security(const Analysis& analysis, Findings& findings) {
  for (const CommandTrace& trace : analysis.trace.commands) {
    if (trace.command.action == BreakerAction::trip) {
      check_trip_cause(analysis, trace, findings);
    }
  }
  for (const Prefix& episode : analysis.get_episodes()) {
    check_grid_security(analysis, episode, findings);
  }
}

}  // namespace ras::sim::deterministic
