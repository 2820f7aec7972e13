// P2 and P4: when breakers were commanded, and how often.

#include <algorithm>

#include "sim/audit/promise_checks.hpp"
#include "sim/audit/table_supply.hpp"

namespace ras::sim::audit {
namespace {

/// A later command belongs to something else, such as the next episode.
constexpr Duration max_trip_latency = 1s;

struct Miss {
  FeederId feeder = 0;
  std::optional<Duration> latency;
};

bool is_reachable(std::span<const Prefix> prefixes, SubstationId substation) {
  return std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
    const auto floor = prefix.event->floors.find(substation);
    return floor == prefix.event->floors.end() || floor->second.has_value();
  });
}

/// A substation that lacks the version trips from the detectors' results for what each of them
/// knew, which can lack the extra feeders of a combined entry.
bool may_lack_combined_entry(const RunRecords& run, std::span<const Prefix> prefixes,
                             FeederId feeder) {
  const Prefix& last = prefixes.back();
  const std::optional<TimePoint> commit_time = find_commit_time(run, last.version);
  if (!commit_time || last.single_entry.contains(feeder)) {
    return false;
  }
  const Interval distribution{std::max(*commit_time, last.event->time - start_up_time),
                              last.event->time};
  return std::ranges::any_of(list_cut_off_intervals(run, run.grid.get_feeder_substation(feeder)),
                             [&](Interval cut_off) { return cut_off.overlaps(distribution); });
}

/// A substation that has tripped on the episode's version alone is held to its entry.
bool may_use_other_version(const RunRecords& run, const Episode& episode, SubstationId substation) {
  std::set<Version> versions;
  for (const auto& [feeder, command] : episode.trips) {
    if (run.grid.get_feeder_substation(feeder) == substation) {
      versions.insert(command->version);
    }
  }
  return episode.has_mixed_versions() && versions != std::set{episode.record->version};
}

const char* find_exception(const RunRecords& run, const Episode& episode,
                           std::span<const Prefix> prefixes, FeederId feeder, bool is_commanded) {
  if (may_use_other_version(run, episode, run.grid.get_feeder_substation(feeder))) {
    return "episode with mixed versions, judged under P1";
  }
  return is_commanded && may_lack_combined_entry(run, prefixes, feeder)
             ? "combined entry at a substation that was just cut off"
             : nullptr;
}

/// Records the latency of each reachable target of the last prefix, and returns those that missed
/// the deadline, by substation. expected_loss_count is how many substations loss would make miss.
std::map<SubstationId, std::vector<Miss>> measure_targets(const Audit& audit,
                                                          const Episode& episode,
                                                          std::span<const Prefix> prefixes,
                                                          double& expected_loss_count) {
  const Event& event = *prefixes.back().event;
  EventFigures& figures = audit.findings.events[event.id];
  figures.target_count = prefixes.back().targets.size();
  std::map<SubstationId, std::vector<Miss>> misses;
  std::set<SubstationId> substations;
  for (const FeederId feeder : prefixes.back().targets) {
    const SubstationId substation = audit.run.grid.get_feeder_substation(feeder);
    if (!is_reachable(prefixes, substation)) {
      audit.findings.add_exception(Promise::p2, "unreachable, judged under P3");
      continue;
    }
    if (audit.run.is_open(feeder, event.time)) {
      audit.findings.add_exception(Promise::p2, "open already");
      continue;
    }
    if (substations.insert(substation).second) {
      expected_loss_count +=
          compute_miss_probability(audit.run, prefixes, {Role::substation, substation});
    }
    std::optional<Duration> latency;
    const Command* const command = audit.run.find_trip_command(feeder, episode.span.from);
    if (command != nullptr && command->time <= event.time + max_trip_latency) {
      latency = std::max(command->time - event.time, Duration::zero());
      audit.findings.trip_latencies.push_back(*latency);
      figures.latency = std::max(figures.latency, latency);
      if (const auto floor = event.floors.find(substation); floor != event.floors.end()) {
        figures.max_floor = std::max(figures.max_floor, *floor->second);
      }
    }
    if (latency && *latency <= trip_deadline) {
      audit.findings.check(Promise::p2, true, "");
    } else if (const char* const reason =
                   find_exception(audit.run, episode, prefixes, feeder, latency.has_value())) {
      audit.findings.add_exception(Promise::p2, reason);
    } else {
      misses[substation].push_back({feeder, latency});
    }
  }
  return misses;
}

void check_prefix(const Audit& audit, const Episode& episode, std::span<const Prefix> prefixes) {
  const Event& event = *prefixes.back().event;
  double expected_loss_count = 0;
  const auto misses = measure_targets(audit, episode, prefixes, expected_loss_count);
  const bool is_explained_by_loss = misses.size() <= count_tolerated_losses(expected_loss_count);
  for (const auto& [substation, feeders] : misses) {
    for (const auto& [feeder, latency] : feeders) {
      if (is_explained_by_loss) {
        audit.findings.add_exception(Promise::p2, "outside the loss envelope, judged under P3");
        continue;
      }
      audit.findings.count_miss(audit.run.stalls, event.time, trip_deadline, latency);
      audit.findings.check(Promise::p2, false, "event {}: feeder {} at substation {} was {}",
                           event.id, feeder, substation,
                           latency
                               ? fmt::format("commanded after {:.1f} ms", to_milliseconds(*latency))
                               : "never commanded");
    }
  }
}

/// Each side of a partition must shed on time, whichever version it uses.
void check_trips_on_other_versions(const Audit& audit, const Episode& episode) {
  for (const auto& [feeder, command] : episode.trips) {
    if (!command->has_operated || command->cause != "table" ||
        command->version == episode.record->version) {
      continue;
    }
    const Event& event = audit.run.events.at(command->event_id);
    const std::array prefixes = {Prefix{&event}};
    const NodeId node{Role::substation, audit.run.grid.get_feeder_substation(feeder)};
    if (is_reachable(prefixes, node.index) &&
        count_tolerated_losses(compute_miss_probability(audit.run, prefixes, node)) == 0) {
      const Duration latency = command->time - event.time;
      if (!audit.findings.check(Promise::p2, latency <= trip_deadline,
                                "event {}: feeder {} was commanded on version {} after {:.1f} ms",
                                event.id, feeder, command->version, to_milliseconds(latency))) {
        audit.findings.count_miss(audit.run.stalls, event.time, trip_deadline, latency);
      }
    }
  }
}

}  // namespace

void check_trip_deadlines(const Audit& audit) {
  for (const Episode& episode : audit.episodes) {
    check_trips_on_other_versions(audit, episode);
    for (std::size_t count = 1; count <= episode.prefixes.size(); ++count) {
      check_prefix(audit, episode, std::span(episode.prefixes).first(count));
    }
  }
}

void check_single_operation(const Audit& audit) {
  for (FeederId feeder = 0; feeder < audit.run.commands.size(); ++feeder) {
    std::set<std::string> commanded_events;
    std::set<std::string> operated_events;
    std::set<std::string> reclosed_events;
    for (const Command& command : audit.run.commands[feeder]) {
      if (!command.is_trip && command.has_operated) {
        reclosed_events.merge(commanded_events);
      } else if (!command.event_id.empty() && !command.is_test) {
        commanded_events.insert(command.event_id);
        const bool is_repeated =
            command.has_operated && !operated_events.insert(command.event_id).second;
        audit.findings.check(
            Promise::p4, !is_repeated && !reclosed_events.contains(command.event_id),
            "feeder {} {} for event {}", feeder,
            is_repeated ? "operated a second time" : "was commanded again after a reclose",
            command.event_id);
      }
    }
  }
}

}  // namespace ras::sim::audit
