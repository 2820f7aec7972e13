#include "sim/audit/shed_exceptions.hpp"

#include <algorithm>

namespace ras::sim::audit {
namespace {

/// Within this time after an event a lost leader has been replaced, and has ordered the make-up.
constexpr Duration failover_time = 5s;
/// A snapshot can hold measurements of this age, since a feeder sends at least one each second.
constexpr Duration max_measurement_age = 1s;

bool has_quorum(const RunRecords& run, Interval interval) {
  std::uint32_t available_count = 0;
  for (NodeId node{Role::controller, 0}; node.index < run.controller_count; ++node.index) {
    available_count +=
        run.faults.is_running(node, interval) && !run.has_alarm("no_quorum", node, interval);
  }
  return 2 * available_count > run.controller_count;
}

/// Whether the table arms any feeder outside the episode's entry.
bool has_spare_feeder(const RunRecords& run, const Episode& episode) {
  ContingencySet contingencies;
  for (ContingencyId id = 0; id < run.grid.contingencies.size(); ++id) {
    contingencies.insert(id);
  }
  return std::ranges::any_of(episode.prefixes.back().table->compute_entry(contingencies),
                             [&](FeederId feeder) { return !episode.entry_mw.contains(feeder); });
}

/// A breaker failure is evidence, so an alarm may accompany its make-up but not replace it.
bool is_makeup_omitted(const RunRecords& run, const Episode& episode) {
  const Interval interval{episode.span.from, episode.span.to + failover_time};
  const auto has_failed = [&](const FeederCommand& trip) {
    return !trip.command->is_expired &&
           run.find_open_time(trip.feeder, interval.from) > interval.to;
  };
  const auto is_makeup = [](const FeederCommand& trip) { return trip.command->cause == "makeup"; };
  return std::ranges::any_of(episode.trips, has_failed) &&
         std::ranges::none_of(episode.trips, is_makeup) && interval.to <= run.span.to &&
         has_quorum(run, interval) && !run.faults.has_restoration(interval) &&
         has_spare_feeder(run, episode);
}

/// Whether the event reached no substation, and the operators knew beforehand that it would not.
bool is_known_to_be_unprotected(const RunRecords& run, const Event& event) {
  const SubstationId site =
      run.grid.detector_sites[run.grid.contingencies[event.contingency].detector_site];
  const std::string alarm =
      fmt::format("detector_site_lost/zone:{}", run.grid.substations[site].zone);
  return std::ranges::none_of(event.floors,
                              [](const auto& path) { return path.second.has_value(); }) &&
         run.has_controller_alarm(alarm, {event.time, event.time});
}

/// Whether the grid had changed since the table's snapshot, and an alarm said so at the detection.
bool is_known_to_be_outdated(const RunRecords& run, const Prefix& prefix) {
  const TimePoint time = prefix.event->time;
  const Interval interval{prefix.table->get_snapshot_time().value_or(time) - max_measurement_age,
                          time};
  return prefix.version != 0 &&
         (run.faults.has_load_step(interval) || run.faults.has_restoration(interval)) &&
         run.has_controller_alarm("table_outdated", {time, time});
}

}  // namespace

double compute_unshed_mw(const RunRecords& run, const Episode& episode, TimePoint time) {
  double unshed_mw = 0;
  for (const auto& [feeder, load_mw] : episode.entry_mw) {
    unshed_mw += run.find_open_time(feeder, episode.span.from) <= time ? 0 : load_mw;
  }
  return unshed_mw;
}

const char* find_makeup_exception(const RunRecords& run, const Episode& episode) {
  const Interval follow_up{episode.span.to, episode.span.to + follow_up_time};
  if (compute_unshed_mw(run, episode, follow_up.to) == 0) {
    return nullptr;
  }
  if (has_episode_alarm(run, episode, "shed_incomplete", follow_up.to + table_life) &&
      !is_makeup_omitted(run, episode)) {
    return "targets failed, and an alarm said that make-up is incomplete";
  }
  if (!has_quorum(run, follow_up)) {
    return "targets failed while the controllers had no quorum";
  }
  return run.faults.has_restoration({episode.span.to, episode.span.to + final_report_deadline})
             ? "targets failed, and a restoration came before make-up was due"
             : nullptr;
}

const char* find_security_exception(const Audit& audit, const PhysicsRecord& record) {
  for (const std::string& id : record.event_ids) {
    const auto event = audit.run.events.find(id);
    if (event != audit.run.events.end() && is_known_to_be_unprotected(audit.run, event->second)) {
      return "the loss of both detectors was alarmed beforehand";
    }
    for (const Episode& episode : audit.episodes) {
      if (std::ranges::count(episode.record->event_ids, id) == 0) {
        continue;
      }
      const TimePoint last_time = audit.run.events.contains(record.event_ids.back())
                                      ? audit.run.events.at(record.event_ids.back()).time
                                      : episode.span.to;
      if (std::ranges::any_of(episode.prefixes, [&](const Prefix& prefix) {
            return prefix.table->is_alarmed(
                episode.list_contingencies(prefix.version, last_time + trip_deadline));
          })) {
        return "alarmed by the table beforehand";
      }
      if (std::ranges::any_of(episode.prefixes, [&](const Prefix& prefix) {
            return is_known_to_be_outdated(audit.run, prefix);
          })) {
        return "the table was alarmed as outdated beforehand";
      }
      if (const char* const reason = find_makeup_exception(audit.run, episode)) {
        return reason;
      }
    }
  }
  return nullptr;
}

}  // namespace ras::sim::audit
