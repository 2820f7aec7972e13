// P5: the make-up for targets at a substation that is down.

#include <numeric>

#include "sim/deterministic/checkers.hpp"

namespace ras::sim::deterministic {
namespace {

/// With time for lost samples and a lost order.
constexpr Duration makeup_delay = 2500ms;
/// The infeed's baseline, and the samples that it is made of.
constexpr Duration baseline_span = 2500ms;
/// Of the unmeasured power. A smaller miss can be within the uncertainty of the infeed.
constexpr double min_visible_share = 0.2;

/// An element's return starts the measurement of the infeed again.
TimePoint compute_deadline(const Trace& trace, const Prefix& episode) {
  const TimePoint time = episode.get_last_time();
  return std::max(time, trace.element_returned_at.get_value(time + makeup_delay)) + makeup_delay;
}

/// The feeders of the substations that were down throughout, or nullopt unless all others worked.
std::optional<FeederSet> list_unreachable_feeders(const Analysis& analysis, const Prefix& episode) {
  const TimePoint from = episode.get_first_time();
  const TimePoint to = compute_deadline(analysis.trace, episode);
  FeederSet feeders;
  for (FeederId feeder = 0; feeder < analysis.trace.model->feeders.size(); ++feeder) {
    const NodeTrace& node = analysis.trace.get_feeder_node(feeder);
    if (!node.is_active.is_ever(from, to, std::identity()) &&
        node.started_at.get_value(to) < from - baseline_span) {
      feeders.set(feeder);
    } else if (!is_working(node, from - baseline_span, to, ClockQuality::exact)) {
      return std::nullopt;
    }
  }
  return feeders;
}

/// Whether only the episode's own events and trips changed the flows that the leader compares.
bool is_infeed_comparable(const Analysis& analysis, const Prefix& episode) {
  const Trace& trace = analysis.trace;
  const TimePoint from = episode.get_first_time() - baseline_span;
  const TimePoint to = compute_deadline(analysis.trace, episode);
  const auto is_other_event = [&](const DetectionTrace& detection) {
    return detection.time >= from && detection.time <= to && !episode.contains(detection.id);
  };
  const auto is_other_command = [&](const CommandTrace& command) {
    // The leader dates a reclose by the sample that shows it, and samples can be lost.
    const Duration dating_error = command.command.action == BreakerAction::close ? 1500ms : 0ms;
    return command.time >= from - dating_error && command.time <= to &&
           (!episode.contains(command.command.event) ||
            command.command.version != episode.get_pin().version);
  };
  // A feeder that is still open may be about to reclose unseen.
  return episode.front().detection->state_before.open_feeders.none() &&
         trace.load_stepped_at.get_value(to) < from &&
         std::ranges::none_of(trace.detections, is_other_event) &&
         std::ranges::none_of(trace.commands, is_other_command) &&
         !analysis.has_fault({FaultKind::jammed_breakers}, from, to);
}

bool is_unmeasured(const GridModel& model, const Generator& generator,
                   const FeederSet& unreachable) {
  return std::ranges::any_of(list_feeders(unreachable), [&](FeederId feeder) {
    return model.get_feeder_substation(feeder) == model.buses[generator.bus].substation;
  });
}

/// Whether the missed load stands out from what else can change at the unreachable substations.
bool is_miss_visible(const Analysis& analysis, const Prefix& episode, const FeederSet& unreachable,
                     double missed_mw) {
  const GridModel& model = *analysis.trace.model;
  const ReferenceTable& table = analysis.get_table(episode.get_pin());
  const DetectionTrace& last = *episode.back().detection;
  std::vector<Generator> generators = model.generators;
  std::set<ContingencyId> lost = last.state_before.lost_elements;
  for (const AnalyzedEvent& event : episode) {
    lost.insert(event.record.id.contingency);
  }
  for (const ContingencyId id : lost) {
    if (const Contingency& contingency = model.contingencies[id];
        contingency.kind != ContingencyKind::line) {
      // An unmeasured unit that is lost may have returned.
      if (is_unmeasured(model, generators[contingency.element], unreachable)) {
        return false;
      }
      generators[contingency.element].participation = 0;
    }
  }
  std::erase_if(generators, [](const Generator& unit) { return unit.participation == 0; });
  const auto unmeasured_count = std::ranges::count_if(
      generators, [&](const Generator& unit) { return is_unmeasured(model, unit, unreachable); });
  // Their pick-up is estimated from that of the others, and can be as large as the entry.
  const double pickup_mw =
      unmeasured_count > 0 ? sum_table_mw(table, analysis.compute_targets(episode)) : 0;
  return unmeasured_count < std::ssize(generators) &&
         missed_mw >= min_visible_share * (sum_table_mw(table, unreachable) + pickup_mw);
}

/// The part of the missed load that its own zones can replace twice over.
double compute_replaceable_mw(const Analysis& analysis, const TableId& pin, const FeederSet& missed,
                              const FeederSet& unusable) {
  const GridModel& model = *analysis.trace.model;
  const auto& unavailable = analysis.trace.tables.at(pin).content.details.unavailable_feeders;
  std::vector<double> missed_mw(model.zones.size());
  std::vector<double> spare_mw(model.zones.size());
  for (FeederId feeder = 0; feeder < model.feeders.size(); ++feeder) {
    const double load_mw = analysis.get_table(pin).get_feeder_mw(feeder);
    if (missed[feeder]) {
      missed_mw[model.get_feeder_zone(feeder)] += load_mw;
    } else if (!unusable[feeder] && !std::ranges::binary_search(unavailable, feeder)) {
      spare_mw[model.get_feeder_zone(feeder)] += load_mw;
    }
  }
  return std::transform_reduce(
      missed_mw.begin(), missed_mw.end(), spare_mw.begin(), 0.0, std::plus(),
      [](double needed_mw, double available_mw) { return std::min(needed_mw, available_mw / 2); });
}

void check_unreachable_targets(const Analysis& analysis, const Prefix& episode,
                               Findings& findings) {
  const auto unreachable = list_unreachable_feeders(analysis, episode);
  if (!unreachable || unreachable->none() || analysis.uses_default(episode)) {
    return;
  }
  const ReferenceTable& table = analysis.get_table(episode.get_pin());
  const FeederSet entry = analysis.compute_targets(episode);
  const FeederSet missed = entry & *unreachable;
  const double missed_mw = sum_table_mw(table, missed);
  const TimePoint deadline = compute_deadline(analysis.trace, episode);
  if (missed.none() ||
      !findings.assume(
          "P5 unreachable target",
          analysis.can_controllers_act(episode.get_first_time(), deadline) &&
              analysis.is_unanimous(episode) &&
              analysis.has_heard_in_time(analysis.trace.get_node({Role::controller, 0}), episode) &&
              is_infeed_comparable(analysis, episode) &&
              is_miss_visible(analysis, episode, *unreachable, missed_mw))) {
    return;
  }
  FeederSet shed;
  for (const CommandTrace& trace : analysis.trace.commands) {
    if (trace.has_operated && trace.time <= deadline && episode.contains(trace.command.event)) {
      shed.set(trace.command.feeder);
    }
  }
  const double expected_mw =
      sum_table_mw(table, entry) - missed_mw +
      compute_replaceable_mw(analysis, episode.get_pin(), missed, entry | *unreachable);
  const double shed_mw = sum_table_mw(table, shed);
  findings.check("P5 unreachable target",
                 expected_mw - shed_mw <= compute_shed_tolerance_mw(table, entry, shed), [&] {
                   return fmt::format("{:.1f} MW instead of {:.1f} MW, from {}", shed_mw,
                                      expected_mw, describe_event(*episode.front().detection));
                 });
}

}  // namespace

void check_makeup(const Analysis& analysis, Findings& findings) {
  for (const Prefix& episode : analysis.get_episodes()) {
    check_unreachable_targets(analysis, episode, findings);
  }
}

}  // namespace ras::sim::deterministic
