// P7: the history that the controllers serve at the end is complete and true.

#include <ranges>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// For a trip to be confirmed and committed.
constexpr Duration commit_time = 3s;
/// For a node to repeat an unacknowledged item, after a fault has ended.
constexpr Duration retry_time = 4s;
/// What a relay need not resolve.
constexpr double deadband_kw = 2000;

void check_acknowledgements(const Audit& audit) {
  std::multimap<std::string, const HistoryEpisode*> episodes;
  for (const HistoryEpisode& episode : audit.run.history) {
    for (const std::string& id : std::span(episode.event_ids).subspan(episode.carried_count)) {
      episodes.emplace(id, &episode);
    }
  }
  // Detectors that cannot hear each other may number one loss differently.
  for (const Loss& loss : audit.run.losses) {
    for (const std::string& id : loss.event_ids) {
      if (loss.history != nullptr) {
        episodes.emplace(id, loss.history);
      }
    }
  }
  for (const auto& [id, actuators] : audit.run.acknowledgements) {
    for (const std::optional<ActuatorId>& actuator : actuators) {
      audit.findings.check("P7 acknowledged item",
                           std::any_of(episodes.lower_bound(id), episodes.upper_bound(id),
                                       [&](const auto& episode) {
                                         return !actuator || episode.second->has_tripped(*actuator);
                                       }),
                           "event {}{} was acknowledged, but is not in the final history", id,
                           actuator ? "'s trip of " + to_string(*actuator) : "");
    }
  }
}

}  // namespace

bool could_commit(const RunRecords& run, NodeId node, TimePoint time) {
  for (Interval interval{time, time + commit_time};
       !run.faults.has_started(node, {time, interval.to});
       interval = {interval.from + 500ms, interval.from + 500ms + retry_time + commit_time}) {
    if (interval.from > run.span.to ||
        (run.faults.is_connected(node, interval) && run.can_commit(interval) &&
         !run.faults.has_heavy_loss(interval))) {
      return run.faults.is_running(node, interval);
    }
  }
  return false;
}

namespace {

/// The measured power sizes the shed, so the targets rest on it only because this holds.
void check_power(const Audit& audit, const Loss& loss) {
  constexpr double tolerance = 0.05;
  constexpr Duration scan_time = 1s;
  const double measured_kw = loss.history_power_kw.value_or(0);
  // A later step starts at the level that the one before it has stated, which check_run_downs
  // checks.
  const auto is_earlier_step = [&](const Loss& other) {
    return other.index < loss.index && other.contingency == loss.contingency && other.run_down &&
           other.run_down->started_at == loss.run_down->started_at;
  };
  if (measured_kw == 0 || loss.is_recovery() ||
      (loss.run_down && std::ranges::any_of(audit.run.losses, is_earlier_step))) {
    return;
  }
  const RunRecords& run = audit.run;
  const double true_kw = loss.run_down ? loss.run_down->power_kw : loss.power_kw;
  const TimePoint began_at = loss.run_down ? loss.run_down->started_at : loss.time;
  const Verdict verdict(
      std::abs(measured_kw - true_kw) <= tolerance * std::abs(true_kw) + deadband_kw, [&] {
        const Interval scan{began_at - scan_time, loss.run_down ? began_at : loss.voted_at};
        const Outcome extremes = run.find_extremes(scan);
        return excuse_if(run.faults.has_step({"step_load", "restore", "close_by_hand"}, scan) ||
                             std::ranges::any_of(run.commands | std::views::join,
                                                 [&](const Command& command) {
                                                   return command.has_operated &&
                                                          scan.contains(command.moved_at);
                                                 }) ||
                             extremes.max_frequency_hz - extremes.min_frequency_hz > 0.05 ||
                             std::ranges::count_if(
                                 run.losses,
                                 [&](const Loss& other) {
                                   return scan.overlaps({other.time - max_relay_delay, other.time});
                                 }) > 1,
                         "the flow was changing since the relays' last scan");
      });
  audit.findings.check("P7 true power", verdict,
                       "the history has {:.1f} MW for event {}, which lost {:.1f} MW",
                       measured_kw / 1000, loss.name, true_kw / 1000);
}

/// The stated manual shed withholds relief, so the commands of that time must bear it out.
void check_manual_shed(const Audit& audit, const Loss& loss) {
  constexpr double max_ratio = 1.25;
  constexpr Duration order_life = 3s;
  const double stated_mw = static_cast<double>(loss.history_step.manual_shed_kw) / 1000;
  if (stated_mw == 0) {
    return;
  }
  const Interval interval{loss.time - audit.run.table_life - order_life, loss.time + order_life};
  double commanded_mw = 0;
  for (const Command& command : audit.run.commands | std::views::join) {
    if (command.is_trip && command.cause == "manual" && interval.contains(command.time)) {
      commanded_mw += command.load_mw;
    }
  }
  audit.findings.check("P7 true power", stated_mw <= max_ratio * commanded_mw,
                       "event {} states a manual shed of {:.1f} MW, but {:.1f} MW was commanded",
                       loss.name, stated_mw, commanded_mw);
}

void check_loss(const Audit& audit, const Loss& loss) {
  const RunRecords& run = audit.run;
  const auto find_excuse = [&]() -> Excuse {
    if (loss.is_unloaded || (loss.power_kw != 0 && std::abs(loss.power_kw) < deadband_kw)) {
      return "the element carried under 2 MW";
    }
    return excuse_if(std::ranges::none_of(
                         run.list_working_detectors(loss),
                         [&](NodeId detector) { return could_commit(run, detector, loss.time); }),
                     "no detector outlasted the faults");
  };
  audit.findings.check("P8 detected loss", {loss.history != nullptr, find_excuse},
                       "the loss {} is not in the final history", loss.name);
  std::vector<const Command*> trips = run.trips[loss.index];
  std::ranges::copy_if(audit.sheds[loss.index].replacements, std::back_inserter(trips),
                       &Command::is_loop_order);
  for (const Command* const trip : trips) {
    if (trip->has_operated && loss.history != nullptr) {
      const auto has_trip = [&](const HistoryEpisode& episode) {
        return episode.tripped_feeders.contains(trip->feeder) &&
               (&episode == loss.history ||
                (trip->is_loop_order() && episode.prefix_versions.back() == trip->version));
      };
      const Verdict verdict(std::ranges::any_of(run.history, has_trip), [&] {
        return excuse_if(!could_commit(run, run.get_substation(trip->feeder), trip->time),
                         "the substation stopped before it could reach a quorum");
      });
      audit.findings.check("P7 complete history", verdict,
                           "event {}: the trip of feeder {} is not in the final history", loss.name,
                           trip->feeder);
    }
  }
}

/// A substation that has not heard a breaker's position yet cannot know that it was open already.
Excuse find_blind_command(const RunRecords& run, const HistoryEpisode& episode, FeederId feeder) {
  return excuse_if(
      std::ranges::any_of(run.commands[feeder],
                          [&](const Command& command) {
                            return command.loss != nullptr && command.loss->history == &episode &&
                                   run.faults.has_started(
                                       run.get_substation(feeder),
                                       {command.time - run.telemetry_period, command.time});
                          }),
      "the substation commanded the breaker before its first measurement");
}

void check_episode(const Audit& audit, const HistoryEpisode& episode) {
  const RunRecords& run = audit.run;
  Losses losses;
  for (const Loss& loss : run.losses) {
    if (loss.history == &episode) {
      losses.push_back(&loss);
    }
  }
  const std::size_t own_count = episode.event_ids.size() - episode.carried_count;
  if (!audit.findings.check("P4 one event", losses.size() >= own_count,
                            "the history has the events {} for {} losses",
                            fmt::join(episode.event_ids, ", "), losses.size())) {
    return;
  }
  FeederSet opened;
  for (const Loss* const loss : losses) {
    for (const Command* const trip : run.trips[loss->index]) {
      // A position cannot show which of two live commands moved the breaker.
      const TimePoint opened_at = run.find_open_time(trip->feeder, trip->time);
      if (trip->has_operated || (opened_at > trip->time && opened_at <= trip->time + 1s)) {
        opened.insert(trip->feeder);
      }
    }
  }
  // A replacement names no event, and can open after the next episode has begun.
  for (const ExpectedShed& shed : std::span(audit.sheds).subspan(losses.front()->index)) {
    for (const Command* const trip : shed.replacements) {
      if (trip->version == episode.prefix_versions.back() &&
          trip->time <= losses.back()->time + run.table_life) {
        opened.insert(trip->feeder);
      }
    }
  }
  const std::size_t next = losses.back()->index + 1;
  const TimePoint end = next < run.losses.size()
                            ? std::max(run.losses[next].time, losses.back()->time + 1s)
                            : TimePoint::max();
  const auto table = run.tables.find(episode.prefix_versions.front());
  const bool has_carried_events = episode.carried_count > 0 && table != run.tables.end();
  const Interval span{has_carried_events ? table->second.snapshot.from : losses.front()->time, end};
  const auto is_opening = [&](const Command& command) {
    return command.is_trip && command.has_operated && span.contains(command.moved_at);
  };
  for (const FeederId feeder : episode.tripped_feeders) {
    audit.findings.check(
        "P7 true history",
        {opened.contains(feeder) || std::ranges::any_of(run.commands[feeder], is_opening),
         [&] { return find_blind_command(run, episode, feeder); }},
        "the history of event {} has feeder {} as tripped, but it did not open then",
        losses.front()->name, feeder);
  }
  std::vector<RuleEvent> events;
  for (std::size_t index = 0; table != run.tables.end() && index < episode.event_ids.size() &&
                              episode.prefix_versions[index] == table->first;
       ++index) {
    events.push_back({parse_event_id(episode.event_ids[index]).value_or(EventId{}).contingency,
                      episode.powers_kw[index], episode.steps[index]});
    audit.findings.check("P1 recorded entry",
                         table->second.rule.compute_entry(events) == episode.prefix_feeders[index],
                         "the history's entry for event {} is not the rule's on version {}",
                         episode.event_ids[index], table->first);
  }
}

/// The trips of the relief loop, the frequency loop and the stages name no event. They are compared
/// by number, since a wrong clock moves their times. Only the deterministic simulator records them.
void check_eventless_trips(const Audit& audit) {
  const RunRecords& run = audit.run;
  const nlohmann::json stored = run.description.value("eventless_trips", nlohmann::json());
  if (stored.is_null()) {
    return;
  }
  struct Counts {
    int stored = 0;
    int commanded = 0;
    /// Those that opened the breaker, and that the substation could hand to a quorum.
    int due = 0;
  };
  std::map<std::pair<std::string, FeederId>, Counts> counts;
  for (const nlohmann::json& trip : stored) {
    ++counts[{trip.at("cause").get<std::string>(), trip.at("feeder").get<FeederId>()}].stored;
  }
  for (const Command& trip : run.commands | std::views::join) {
    Counts& feeder_counts = counts[{trip.cause, trip.feeder}];
    ++feeder_counts.commanded;
    feeder_counts.due +=
        trip.has_operated && could_commit(run, run.get_substation(trip.feeder), trip.time) ? 1 : 0;
  }
  for (const auto& [key, count] : counts) {
    const auto& [cause, feeder] = key;
    if (cause != "relief" && cause != "frequency_loop" && cause != "underfrequency") {
      continue;
    }
    audit.findings.check("P7 complete history", count.stored >= count.due,
                         "feeder {} had {} {} trips, and the final history has {}", feeder,
                         count.due, cause, count.stored);
    audit.findings.check("P7 true history", count.stored <= count.commanded,
                         "the history has {} {} trips of feeder {}, which got {} commands",
                         count.stored, cause, feeder, count.commanded);
  }
}

void check_grouping(const Audit& audit, const Loss& earlier, const ExpectedShed& shed) {
  const Loss& later = *shed.loss;
  if (later.time - earlier.time > overlap_window || earlier.history == nullptr ||
      later.history == nullptr) {
    return;
  }
  const auto is_carried = [](const Loss& loss, const HistoryEpisode& episode) {
    return std::ranges::any_of(
        std::span(episode.event_ids).first(episode.carried_count), [&](const std::string& id) {
          return parse_event_id(id).value_or(EventId{}).contingency == loss.contingency;
        });
  };
  const Verdict verdict(earlier.history == later.history || is_carried(earlier, *later.history) ||
                            is_carried(later, *earlier.history),
                        [&] {
                          Excuse excuse = find_expiry(audit.run, audit.sheds[earlier.index], later);
                          for (const NodeId detector : later.detectors) {
                            excuse =
                                choose_excuse(excuse, find_disagreement(audit.run, shed, detector));
                          }
                          return excuse;
                        });
  audit.findings.check("P1 shared episode", verdict, "events {} and {} are in different episodes",
                       earlier.name, later.name);
}

}  // namespace

void check_history(const Audit& audit) {
  check_acknowledgements(audit);
  check_eventless_trips(audit);
  for (const Loss& loss : audit.run.losses) {
    check_loss(audit, loss);
    check_power(audit, loss);
    check_manual_shed(audit, loss);
    if (loss.index > 0) {
      check_grouping(audit, audit.run.losses[loss.index - 1], audit.sheds[loss.index]);
    }
  }
  for (const HistoryEpisode& episode : audit.run.history) {
    check_episode(audit, episode);
  }
}

}  // namespace ras::sim::audit
