// P1 and P7: what the controllers committed and kept.

#include <algorithm>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

constexpr Duration overlap_window = 200ms;
constexpr const char* disagreement_exception = "partition, clock error or loss between events";

void check_unique_contents(const Audit& audit) {
  for (const auto& [version, digests] : audit.run.versions) {
    const auto committed_count = std::ranges::count_if(digests, [&](const auto& digest) {
      return audit.run.find_majority_time(digest.second).has_value();
    });
    audit.findings.check(Promise::p1, version == 0 || committed_count <= 1,
                         "version {} has {} contents that a majority stored", version,
                         committed_count);
  }
}

/// Whether a majority had stored the content that is in tables/, or any content if none is.
bool is_committed(const RunRecords& run, Version version, TimePoint time) {
  const auto table = run.tables.find(version);
  const auto digest = table == run.tables.end() ? std::nullopt : table->second.get_digest();
  return run.versions.contains(version) &&
         std::ranges::any_of(run.versions.at(version), [&](const auto& content) {
           return digest.value_or(content.first) == content.first &&
                  run.find_majority_time(content.second).value_or(TimePoint::max()) <= time;
         });
}

void check_episode_version(const Audit& audit, const Episode& episode) {
  const Version version = episode.record->version;
  std::map<Version, TimePoint> first_uses = {{version, episode.span.from + trip_deadline}};
  std::vector<const Event*> events;
  events.reserve(episode.prefixes.size());
  for (const Prefix& prefix : episode.prefixes) {
    events.push_back(prefix.event);
  }
  const bool is_waived = episode.has_mixed_versions() && is_agreement_waived(audit.run, events);
  if (is_waived) {
    audit.findings.add_exception(Promise::p1, disagreement_exception);
    audit.findings.check(Promise::p1, has_episode_alarm(audit.run, episode, "mixed_versions"),
                         "episode {} mixed versions, and no alarm said so", episode.get_name());
  }
  for (const auto& [feeder, command] : episode.trips) {
    TimePoint& first_use = first_uses.try_emplace(command->version, command->time).first->second;
    first_use = std::min(first_use, command->time);
    const bool is_labelled =
        command->version == 0 ? command->cause != "table" : command->cause != "default";
    audit.findings.check(
        Promise::p1,
        is_labelled && (command->version == 0 || command->version == version || is_waived),
        "episode {} has version {}, but the {} trip of feeder {} has version {}",
        episode.get_name(), version, command->cause, feeder, command->version);
  }
  first_uses.erase(0);
  for (const auto& [used_version, time] : first_uses) {
    audit.findings.check(
        Promise::p1, is_committed(audit.run, used_version, time),
        "episode {} used version {} before a majority of controllers had stored it",
        episode.get_name(), used_version);
  }
}

void check_grouping(const Audit& audit) {
  std::vector<std::pair<const Event*, const Episode*>> members;
  for (const Episode& episode : audit.episodes) {
    for (const Prefix& prefix : episode.prefixes) {
      members.emplace_back(prefix.event, &episode);
    }
  }
  std::ranges::sort(members, {}, [](const auto& member) { return member.first->time; });
  for (std::size_t index = 1; index < members.size(); ++index) {
    const auto [earlier, earlier_episode] = members[index - 1];
    const auto [later, later_episode] = members[index];
    if (later->time - earlier->time > overlap_window) {
      continue;
    }
    if (earlier_episode != later_episode && is_agreement_waived(audit.run, {earlier, later})) {
      audit.findings.add_exception(Promise::p1, disagreement_exception);
      audit.findings.check(Promise::p1,
                           audit.run.has_controller_alarm("mixed_versions", {earlier->time}),
                           "events {} and {} are in different episodes, and no alarm said so",
                           earlier->id, later->id);
    } else {
      audit.findings.check(Promise::p1, earlier_episode == later_episode,
                           "events {} and {} are {:.1f} ms apart, but in different episodes",
                           earlier->id, later->id, to_milliseconds(later->time - earlier->time));
    }
  }
}

/// Whether every node that knew of the event may have been stopped before it could be committed.
bool may_be_unknown(const RunRecords& run, const Event& event) {
  const bool has_tripped = std::ranges::any_of(run.commands, [&](const auto& commands) {
    return std::ranges::count(commands, event.id, &Command::event_id) > 0;
  });
  const bool has_lasting_detector = std::ranges::any_of(run.get_detectors(event), [&](NodeId node) {
    return run.faults.is_running(node, {event.time, run.span.to});
  });
  return !has_tripped && !has_lasting_detector && event.reports.empty() &&
         !run.acknowledgements.contains(event.id);
}

/// A feeder that opens from this time on does so for a later episode, unless its command says not.
TimePoint find_attribution_end(const Audit& audit, const Episode& episode) {
  TimePoint next_start = TimePoint::max();
  for (const Episode& other : audit.episodes) {
    if (other.span.from > episode.span.to) {
      next_start = std::min(next_start, other.span.from);
    }
  }
  return next_start;
}

void check_recorded_trips(const Audit& audit, const Episode& episode) {
  const RunRecords& run = audit.run;
  const Interval follow_up{episode.span.from, episode.span.to + follow_up_time};
  const bool is_undisturbed =
      follow_up.to <= run.span.to && !run.faults.has_partition(follow_up) &&
      !run.faults.has_stopped_node(follow_up) &&
      run.faults.compute_path_failure_probability(follow_up) < max_reliable_failure_probability;
  for (const auto& [feeder, command] : episode.trips) {
    const auto acknowledged = run.acknowledgements.find(command->event_id);
    const bool is_acknowledged =
        acknowledged != run.acknowledgements.end() && acknowledged->second.contains(feeder);
    if (command->has_operated && (is_acknowledged || is_undisturbed)) {
      audit.findings.check(Promise::p7, episode.record->tripped_feeders.contains(feeder),
                           "the {} trip of feeder {} for event {} is not in the final history",
                           is_acknowledged ? "acknowledged" : "undisturbed", feeder,
                           command->event_id);
    }
  }
  FeederSet operated;
  for (const auto& [feeder, command] : episode.trips) {
    if (command->has_operated) {
      operated.insert(feeder);
    }
  }
  const TimePoint end_time = find_attribution_end(audit, episode);
  for (const FeederId feeder : episode.record->tripped_feeders) {
    audit.findings.check(
        Promise::p7,
        operated.contains(feeder) || run.find_open_time(feeder, episode.span.from) < end_time,
        "the history of episode {} has feeder {} as tripped, but it did not open then",
        episode.get_name(), feeder);
  }
}

}  // namespace

void check_versions(const Audit& audit) {
  check_unique_contents(audit);
  check_grouping(audit);
  for (const Episode& episode : audit.episodes) {
    check_episode_version(audit, episode);
  }
}

void check_durability(const Audit& audit) {
  std::multiset<std::string> recorded_ids;
  for (const EpisodeRecord& record : audit.run.episodes) {
    recorded_ids.insert(record.event_ids.begin(), record.event_ids.end());
  }
  for (const auto& [id, event] : audit.run.events) {
    if (!recorded_ids.contains(id) && may_be_unknown(audit.run, event)) {
      audit.findings.add_exception(Promise::p7,
                                   "both detectors stopped before anyone heard the event");
      continue;
    }
    audit.findings.check(Promise::p7, recorded_ids.count(id) == 1,
                         "{} event {} is in {} episodes of the final history",
                         audit.run.acknowledgements.contains(id) ? "acknowledged" : "detected", id,
                         recorded_ids.count(id));
  }
  for (const Episode& episode : audit.episodes) {
    check_recorded_trips(audit, episode);
  }
}

}  // namespace ras::sim::audit
