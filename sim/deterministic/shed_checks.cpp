// P5: how much is shed.

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

constexpr Duration infeed_baseline_age = 2s;
/// A shed has settled by this long after its event.
constexpr Duration settling_time = 500ms;
/// Long enough for a failed replacement to be replaced.
constexpr Duration makeup_time = 1500ms;

struct Shed {
  /// The actual load of each feeder that operated, once even if a restoration came in between.
  double total_mw = 0;
  FeederSet feeders;
  /// Targets that were replaced by a make-up, and opened before their substation heard of that.
  FeederSet late_feeders;
  /// Feeders that were commanded and did not operate.
  FeederSet failed_feeders;
  /// Every command came from the episode's table on a right clock, or from a make-up by a leader
  /// that could know every event.
  bool is_from_one_table = true;
};

bool is_late_target(const Analysis& analysis, const Prefix& episode, const CommandTrace& trace) {
  const auto expired_count = std::ranges::count_if(episode, [&](const AnalyzedEvent& event) {
    return event.detection->time + limits::event_life <= trace.time;
  });
  const Prefix expired(episode.data(), expired_count);
  return trace.command.cause == TripCause::table && !expired.empty() &&
         analysis.compute_targets(expired)[trace.command.feeder];
}

/// An event that the leader has missed unbalances the infeed from which it infers a failed shed.
bool have_controllers_heard(const Trace& trace, const Prefix& episode, TimePoint time) {
  for (const DetectionTrace& detection : trace.detections) {
    if (detection.time < episode.get_first_time() - infeed_baseline_age || detection.time > time) {
      continue;
    }
    for (std::uint32_t index = 0; index < trace.numbering.controller_count; ++index) {
      const NodeTrace& node = trace.get_node({Role::controller, index});
      const auto copies = get_copies(node.received_copies, detection.id);
      if (node.is_active.get_value(detection.time) &&
          (copies.empty() || copies.front().time > detection.time + limits::event_life)) {
        return false;
      }
    }
  }
  return true;
}

/// Whether the zones of the failed feeders had twice their load left to replace them with.
bool has_spare_feeders(const Analysis& analysis, const TableId& table, const Shed& shed) {
  const GridModel& model = *analysis.trace.model;
  const auto& unavailable = analysis.trace.tables.at(table).content.details.unavailable_feeders;
  std::vector<double> spare_mw(model.zones.size());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    if (!shed.feeders[feeder] && !std::ranges::binary_search(unavailable, feeder)) {
      spare_mw[model.get_feeder_zone(feeder)] +=
          (shed.failed_feeders[feeder] ? -2 : 1) * analysis.get_table(table).get_feeder_mw(feeder);
    }
  }
  return std::ranges::min(spare_mw) >= 0;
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
    shed.is_from_one_table &= node.clock_quality.get_value(trace.time) != ClockQuality::wrong &&
                              (command.cause != TripCause::makeup ||
                               have_controllers_heard(analysis.trace, episode, trace.time));
    const bool has_failed_before = shed.failed_feeders[command.feeder];
    shed.failed_feeders[command.feeder] = !trace.has_operated && !shed.feeders[command.feeder];
    if (trace.has_operated && !shed.feeders[command.feeder]) {
      shed.total_mw += trace.load_mw;
      shed.feeders.set(command.feeder);
      shed.late_feeders[command.feeder] =
          (has_failed_before || is_late_target(analysis, episode, trace)) &&
          !analysis.find_excluded_feeders(episode, trace.time - 1us)[command.feeder];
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
  const double largest_feeder_mw = find_largest_feeder_mw(table, entry | shed.feeders);
  // Within 5% in actual load, or within one feeder in the table's loads. sign is 1 for an excess.
  const auto check_bound = [&](std::string_view rule, double sign, const FeederSet& allowance) {
    const double limit_mw = entry_mw + sign * sum_table_mw(table, allowance);
    findings.check(
        rule,
        sign * (shed.total_mw - limit_mw) <= limits::shed_tolerance * entry_mw ||
            sign * (sum_table_mw(table, shed.feeders) - limit_mw) <= largest_feeder_mw + 1e-6,
        [&] {
          return fmt::format("{:.1f} MW for an entry of {:.1f} MW, from {}", shed.total_mw,
                             entry_mw, describe_event(*episode.front().detection));
        });
  };
  if (findings.assume("P5 upper bound", shed.is_from_one_table)) {
    check_bound("P5 upper bound", 1, shed.late_feeders);
  }
  if (findings.assume("P5 lower bound", shed.is_from_one_table &&
                                            can_shed_in_full(analysis, episode) &&
                                            has_spare_feeders(analysis, episode.get_pin(), shed))) {
    const FeederSet open_feeders = episode.front().detection->state_before.open_feeders |
                                   episode.back().detection->state_after.open_feeders;
    check_bound("P5 lower bound", -1, entry & open_feeders & ~shed.feeders);
  }
}

/// A new episode needs a table that has seen the whole of the previous one's shed. Otherwise the
/// headroom counts twice.
void check_episode_boundary(const Prefix& previous, const Prefix& episode, Findings& findings) {
  const TableId& pin = episode.get_pin();
  findings.check("P5 close events", episode.get_first_time() > previous.get_last_time() + 200ms,
                 [&] { return describe_event(*episode.front().detection) + " starts an episode"; });
  if (findings.assume("P5 whole episode", pin.version != default_version)) {
    findings.check("P5 whole episode",
                   pin.snapshot_time >= previous.get_last_time() + settling_time, [&] {
                     return fmt::format("version {} starts an episode at {}", pin.version,
                                        describe_event(*episode.front().detection));
                   });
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

}  // namespace ras::sim::deterministic
