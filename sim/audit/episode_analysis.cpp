#include "sim/audit/episode_analysis.hpp"

#include <algorithm>
#include <cmath>

namespace ras::sim::audit {
namespace {

/// Packet loss explains a number of misses only if it causes at least that many this often.
constexpr double min_plausible_probability = 1e-5;
/// Events this close may be recorded in either order.
constexpr Duration order_tolerance = 2ms;

/// Of several local defaults, prefers the one that explains the record.
const ReferenceTable* find_table(const RunRecords& run, Version version,
                                 const ContingencySet& contingencies, const FeederSet& earlier,
                                 const FeederSet& recorded) {
  const auto [first, end] = run.tables.equal_range(version);
  const auto table = std::find_if(first, end, [&](const auto& candidate) {
    FeederSet entry = candidate.second.compute_entry(contingencies);
    entry.insert(earlier.begin(), earlier.end());
    return entry == recorded;
  });
  return first == end ? nullptr : &(table == end ? first : table)->second;
}

/// A standing contingency deepens the shed, so it must have occurred.
void check_standing_contingencies(const RunRecords& run, const Prefix& prefix, Findings& findings) {
  for (const ContingencyId contingency : prefix.standing_contingencies) {
    const std::size_t trip_count = std::ranges::count_if(run.events, [&](const auto& event) {
      return event.second.contingency == contingency && event.second.time < prefix.event->time;
    });
    findings.check(Promise::p8, trip_count >= prefix.standing_contingencies.count(contingency),
                   "event {} counts contingency {} as standing, which had not occurred as often",
                   prefix.event->id, contingency);
  }
}

std::optional<Episode> recompute_episode(const RunRecords& run, const EpisodeRecord& record,
                                         Findings& findings) {
  Episode episode{.record = &record, .span = {TimePoint::max(), TimePoint::min()}};
  FeederSet entry;
  for (std::size_t index = 0; index < record.event_ids.size(); ++index) {
    const std::string& id = record.event_ids[index];
    if (!findings.check(Promise::p8, run.events.contains(id),
                        "the controllers recorded event {}, which no relay detected", id)) {
      return std::nullopt;
    }
    Prefix& prefix = episode.prefixes.emplace_back(
        Prefix{.event = &run.events.at(id),
               .version = record.prefix_versions[index],
               .standing_contingencies = record.standing_contingencies[index]});
    check_standing_contingencies(run, prefix, findings);
    const ContingencySet contingencies = episode.list_contingencies(prefix.version);
    prefix.table =
        find_table(run, prefix.version, contingencies, entry, record.prefix_feeders[index]);
    if (!findings.check(Promise::p1, prefix.table != nullptr,
                        "event {} used version {}, which is not in tables/", id, prefix.version)) {
      return std::nullopt;
    }
    prefix.single_entry = prefix.table->compute_entry({prefix.event->contingency});
    for (const FeederId feeder : prefix.table->compute_entry(contingencies)) {
      if (entry.insert(feeder).second) {
        prefix.targets.insert(feeder);
        episode.entry_mw[feeder] = prefix.table->get_feeder_mw(feeder);
      }
    }
    findings.check(Promise::p1, entry == record.prefix_feeders[index],
                   "event {}: the recorded entry ({} feeders) is not the rule's ({}) on version {}",
                   id, record.prefix_feeders[index].size(), entry.size(), prefix.version);
    episode.span = {std::min(episode.span.from, prefix.event->time),
                    std::max(episode.span.to, prefix.event->time)};
  }
  return episode;
}

void check_record(const RunRecords& run, const Episode& episode, Findings& findings) {
  const EpisodeRecord& record = *episode.record;
  double entry_mw = 0;
  for (const auto& [feeder, load_mw] : episode.entry_mw) {
    entry_mw += load_mw;
  }
  findings.check(Promise::p1,
                 record.entry_feeders == record.prefix_feeders.back() &&
                     std::abs(record.entry_mw - entry_mw) <= 0.01 + 1e-4 * std::abs(entry_mw),
                 "episode {}: the recorded entry is {} feeders and {:.2f} MW, the rule's {} and "
                 "{:.2f} MW",
                 episode.get_name(), record.entry_feeders.size(), record.entry_mw,
                 episode.entry_mw.size(), entry_mw);
  const Prefix* previous = &episode.prefixes.front();
  for (const Prefix& prefix : episode.prefixes) {
    findings.check(Promise::p1,
                   prefix.version == 0 ||
                       (prefix.version == record.version && previous->version == record.version),
                   "episode {} has version {}, but its event {} has version {}", episode.get_name(),
                   record.version, prefix.event->id, prefix.version);
    findings.check(Promise::p1,
                   prefix.event->time + order_tolerance >= previous->event->time ||
                       run.faults.has_clock_skew({episode.span.from - table_life, episode.span.to}),
                   "episode {} lists event {} out of detection order", episode.get_name(),
                   prefix.event->id);
    previous = &prefix;
  }
}

void assign_trips(const RunRecords& run, std::vector<Episode>& episodes) {
  std::map<std::string, Episode*> event_episodes;
  for (Episode& episode : episodes) {
    for (const std::string& id : episode.record->event_ids) {
      event_episodes[id] = &episode;
    }
  }
  for (FeederId feeder = 0; feeder < run.commands.size(); ++feeder) {
    for (const Command& command : run.commands[feeder]) {
      if (const auto entry = event_episodes.find(command.event_id); entry != event_episodes.end()) {
        entry->second->trips.push_back({feeder, &command});
      }
    }
  }
}

}  // namespace

ContingencySet Episode::list_contingencies(Version version, TimePoint time) const {
  ContingencySet contingencies;
  for (const Prefix& prefix : prefixes) {
    if (prefix.event->time <= time) {
      if (version == 0) {
        contingencies = unite_trips(contingencies, prefix.standing_contingencies);
      }
      contingencies.insert(prefix.event->contingency);
    }
  }
  return contingencies;
}

bool Episode::has_mixed_versions() const {
  return std::ranges::any_of(trips, [&](const FeederCommand& trip) {
    return trip.command->version != 0 && trip.command->version != record->version;
  });
}

std::vector<Episode> analyze_episodes(const RunRecords& run, Findings& findings) {
  std::vector<Episode> episodes;
  for (const EpisodeRecord& record : run.episodes) {
    if (std::optional<Episode> episode = recompute_episode(run, record, findings)) {
      check_record(run, *episode, findings);
      episodes.push_back(std::move(*episode));
    }
  }
  std::ranges::sort(episodes, {}, [](const Episode& episode) { return episode.span.from; });
  assign_trips(run, episodes);
  return episodes;
}

bool has_episode_alarm(const RunRecords& run, const Episode& episode, std::string_view name,
                       TimePoint time) {
  return std::ranges::any_of(episode.record->event_ids, [&](const std::string& id) {
    return run.has_controller_alarm(fmt::format("{}/{}", name, id), {episode.span.from, time});
  });
}

bool is_agreement_waived(const RunRecords& run, const std::vector<const Event*>& events) {
  const auto [first, last] = std::ranges::minmax_element(events, {}, &Event::time);
  const Interval interval{(*first)->time, (*last)->time + trip_deadline};
  std::vector<NodeId> receivers;
  for (NodeId node{Role::substation, 0}; node.index < run.grid.substations.size(); ++node.index) {
    receivers.push_back(node);
  }
  for (const Event* event : events) {
    std::ranges::copy(run.get_detectors(*event), std::back_inserter(receivers));
  }
  double expected_loss_count = 0;
  for (const Event* event : events) {
    for (const NodeId receiver : receivers) {
      for (const NodeId detector : run.get_detectors(*event)) {
        if (run.faults.count_connected_planes(detector, receiver, interval) == 0) {
          return true;
        }
      }
      expected_loss_count += compute_miss_probability(run, std::array{Prefix{event}}, receiver);
    }
  }
  return count_tolerated_losses(expected_loss_count) > 0 ||
         run.faults.has_clock_skew({interval.from - table_life, interval.to});
}

std::size_t count_tolerated_losses(double expected_count) {
  if (expected_count <= 0) {
    return 0;
  }
  // The tail of the Poisson distribution; logarithms keep its terms from underflowing.
  double tail = 1;
  for (std::size_t count = 0;; ++count) {
    const auto value = static_cast<double>(count);
    tail -= std::exp(value * std::log(expected_count) - expected_count - std::lgamma(value + 1));
    if (tail < min_plausible_probability) {
      return count;
    }
  }
}

double compute_miss_probability(const RunRecords& run, std::span<const Prefix> prefixes,
                                NodeId receiver) {
  double probability = 0;
  for (const Prefix& prefix : prefixes) {
    const Event& event = *prefix.event;
    // A path that fails before the deadline is not counted on, but a reachable node has one.
    probability += std::pow(
        run.faults.compute_path_failure_probability({event.time, event.time + trip_deadline}),
        std::max(1, run.count_paths(event, receiver, trip_deadline)));
  }
  return std::min(probability, 1.0);
}

}  // namespace ras::sim::audit
