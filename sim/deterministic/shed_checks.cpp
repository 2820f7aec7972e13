// P5 and P8: how much is shed, why, and whether it secures the grid.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr double shed_tolerance = 0.05;
/// 0.2% each second, for the life of a table.
constexpr double max_drift = 0.02;
constexpr Duration event_life = 400ms;
/// With the error of an estimated clock.
constexpr Duration max_trip_age = event_life + 100ms;
constexpr Duration max_makeup_age = 10s;
/// A shed has settled by this long after its event.
constexpr Duration settling_time = 500ms;
/// Long enough for a failed replacement to be replaced.
constexpr Duration makeup_time = 1500ms;

double sum_table_mw(const ReferenceTable& table, const FeederSet& feeders) {
  double total_mw = 0;
  for (const FeederId feeder : list_feeders(feeders)) {
    total_mw += table.get_feeder_mw(feeder);
  }
  return total_mw;
}

struct Shed {
  /// The actual load of each feeder that operated, once even if a restoration came in between.
  double total_mw = 0;
  FeederSet feeders;
  /// Targets that were replaced by a make-up, and opened before their substation heard of that.
  FeederSet late_feeders;
  /// Every command came from the episode's table, or from a make-up.
  bool is_from_one_table = true;
};

bool is_late_target(const Analysis& analysis, const Prefix& episode, const CommandTrace& trace) {
  const auto expired_count = std::ranges::count_if(episode, [&](const AnalyzedEvent& event) {
    return event.detection->time + event_life <= trace.time;
  });
  const Prefix expired(episode.data(), expired_count);
  return trace.command.cause == TripCause::table && !expired.empty() &&
         analysis.compute_targets(expired)[trace.command.feeder] &&
         !analysis.find_excluded_feeders(episode, trace.time)[trace.command.feeder];
}

Shed measure_shed(const Analysis& analysis, const Prefix& episode) {
  Shed shed;
  for (const CommandTrace& trace : analysis.trace.commands) {
    const BreakerCommand& command = trace.command;
    if (!episode.contains(command.event)) {
      continue;
    }
    // Within the assumptions of P1, a trip from another version counts against this episode.
    const NodeTrace& node = analysis.trace.get_feeder_node(command.feeder);
    shed.is_from_one_table &=
        command.version == episode.get_pin().version ||
        (command.cause == TripCause::table && analysis.has_heard_in_time(node, episode) &&
         node.started_at.get_value(trace.time) < episode.get_first_time());
    if (trace.has_operated && !shed.feeders[command.feeder]) {
      shed.total_mw += trace.load_mw;
      shed.feeders.set(command.feeder);
      shed.late_feeders[command.feeder] = is_late_target(analysis, episode, trace);
    }
  }
  return shed;
}

/// Whether nothing but jammed breakers could keep a target closed, or hold up a make-up.
bool can_shed_in_full(const Analysis& analysis, const Prefix& episode) {
  const Trace& trace = analysis.trace;
  const TimePoint from = episode.get_first_time();
  const TimePoint to = episode.get_last_time() + makeup_time;
  for (SubstationId index = 0; index < trace.numbering.substation_count; ++index) {
    const NodeTrace& node = trace.get_node({Role::substation, index});
    if (!analysis.has_heard_in_time(node, episode) ||
        holds_table(node, episode.get_pin(), from) != Certainty::yes) {
      return false;
    }
  }
  return !analysis.has_fault({FaultKind::jammed_breakers}, from, to) ||
         !analysis.has_fault(
             {FaultKind::kill, FaultKind::pause, FaultKind::power_loss, FaultKind::lost_disk,
              FaultKind::slow_disk, FaultKind::full_disk, FaultKind::partition,
              FaultKind::loss_storm, FaultKind::wrong_clock_start, FaultKind::replay_at_past_time},
             from - 5s, to);
}

void check_episode_total(const Analysis& analysis, const Prefix& episode, Findings& findings) {
  if (!findings.assume("P5 upper bound", !analysis.uses_default(episode))) {
    return;
  }
  const ReferenceTable& table = analysis.get_table(episode.get_pin());
  const FeederSet entry = analysis.compute_targets(episode);
  const Shed shed = measure_shed(analysis, episode);
  const double entry_mw = sum_table_mw(table, entry);
  double largest_feeder_mw = 0;
  for (const FeederId feeder : list_feeders(entry | shed.feeders)) {
    largest_feeder_mw = std::max(largest_feeder_mw, table.get_feeder_mw(feeder));
  }
  // Within 5% in actual load, or within one feeder in the table's loads. sign is 1 for an excess.
  const auto check_bound = [&](std::string_view rule, double sign, const FeederSet& allowance) {
    const double limit_mw = entry_mw + sign * sum_table_mw(table, allowance);
    findings.check(
        rule,
        sign * (shed.total_mw - limit_mw) <= shed_tolerance * entry_mw ||
            sign * (sum_table_mw(table, shed.feeders) - limit_mw) <= largest_feeder_mw + 1e-6,
        [&] {
          return fmt::format("{:.1f} MW for an entry of {:.1f} MW, from {}", shed.total_mw,
                             entry_mw, describe_event(*episode.front().detection));
        });
  };
  if (findings.assume("P5 upper bound", shed.is_from_one_table)) {
    check_bound("P5 upper bound", 1, shed.late_feeders);
  }
  if (findings.assume("P5 lower bound",
                      shed.is_from_one_table && can_shed_in_full(analysis, episode))) {
    const FeederSet open_feeders = episode.front().detection->state_before.open_feeders |
                                   episode.back().detection->state_after.open_feeders;
    check_bound("P5 lower bound", -1, entry & open_feeders & ~shed.feeders);
  }
}

/// A new episode needs a table that has seen the whole of the previous one's shed. Otherwise the
/// headroom counts twice.
void check_episode_boundary(const Prefix& previous, const Prefix& episode, Findings& findings) {
  const TableId& pin = episode.get_pin();
  if (findings.assume("P5 whole episode", pin.version != default_version)) {
    findings.check("P5 whole episode",
                   pin.snapshot_time >= previous.get_last_time() + settling_time, [&] {
                     return fmt::format("version {} starts an episode at {}", pin.version,
                                        describe_event(*episode.front().detection));
                   });
  }
}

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
                      node.clock_quality.get_value(trace.time) != ClockQuality::wrong)) {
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

void check_total_shed(const Analysis& analysis, Findings& findings) {
  const std::vector<Prefix>& episodes = analysis.get_episodes();
  for (std::size_t index = 0; index < episodes.size(); ++index) {
    check_episode_total(analysis, episodes[index], findings);
    if (index > 0) {
      check_episode_boundary(episodes[index - 1], episodes[index], findings);
    }
  }
}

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
