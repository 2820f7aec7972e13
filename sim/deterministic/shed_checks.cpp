// P5 and P8: how much is shed, why, and whether it secures the grid.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr double shed_tolerance = 0.05;
/// An event's life of 400 ms, plus the error of an estimated clock.
constexpr Duration max_trip_age = 500ms;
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
  double total_mw = 0;
  double largest_feeder_mw = 0;
  FeederSet operated_feeders;
  /// Every command came from the episode's table, or from a make-up.
  bool is_from_one_table = true;
};

Shed measure_shed(const Analysis& analysis, const Prefix& episode, const FeederSet& entry) {
  Shed shed;
  for (const FeederId feeder : list_feeders(entry)) {
    shed.largest_feeder_mw = std::max(shed.largest_feeder_mw,
                                      analysis.get_table(episode.get_pin()).get_feeder_mw(feeder));
  }
  for (const CommandTrace& trace : analysis.trace.commands) {
    const BreakerCommand& command = trace.command;
    if (!episode.contains(command.event)) {
      continue;
    }
    // P1 and P6 judge a trip from another table, if its substation was within their assumptions.
    shed.is_from_one_table &=
        command.version == episode.get_pin().version ||
        (command.cause == TripCause::table &&
         analysis.has_heard_in_time(analysis.trace.get_feeder_node(command.feeder), episode));
    if (trace.has_operated) {
      shed.total_mw += trace.load_mw;
      shed.largest_feeder_mw = std::max(shed.largest_feeder_mw, trace.load_mw);
      shed.operated_feeders.set(command.feeder);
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
  const Shed shed = measure_shed(analysis, episode, entry);
  const double entry_mw = sum_table_mw(table, entry);
  const double tolerance_mw = std::max(shed_tolerance * entry_mw, shed.largest_feeder_mw);
  const auto describe = [&] {
    return fmt::format("{:.1f} MW for an entry of {:.1f} MW, from {}", shed.total_mw, entry_mw,
                       describe_event(*episode.front().detection));
  };
  if (findings.assume("P5 upper bound", shed.is_from_one_table)) {
    findings.check("P5 upper bound", shed.total_mw <= entry_mw + tolerance_mw, describe);
  }
  if (findings.assume("P5 lower bound",
                      shed.is_from_one_table && can_shed_in_full(analysis, episode))) {
    const FeederSet otherwise_open = entry & ~shed.operated_feeders &
                                     (episode.front().detection->state_before.open_feeders |
                                      episode.back().detection->state_after.open_feeders);
    findings.check("P5 lower bound",
                   shed.total_mw + sum_table_mw(table, otherwise_open) >= entry_mw - tolerance_mw,
                   describe);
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
          (before.open_feeders | analysis.compute_entry(table, contingencies));
  // Arming verifies singles, pairs and triples.
  if (!findings.assume("P8 secure grid",
                       is_as_planned && episode.size() <= 3 &&
                           !analysis.get_table(table).is_alarmed(contingencies))) {
    return;
  }
  findings.check("P8 secure grid",
                 last.max_loading_percent <= 100 &&
                     last.min_frequency_hz > model.frequency.underfrequency_stages_hz.front(),
                 [&] {
                   return fmt::format("loading {:.1f}% and {:.2f} Hz after {}, version {}, {} feeders open before",
                                      last.max_loading_percent, last.min_frequency_hz,
                                      describe_event(last), table.version, before.open_feeders.count());
                 });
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
