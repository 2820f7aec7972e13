// P3: what each controller told its operator client.

#include <algorithm>

#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

/// For a controller's process to start, and for its operator client to connect.
constexpr Duration controller_start_time = 1s;

/// In time order, under whichever event of the episode.
std::vector<const Report*> list_reports(const Episode& episode, std::uint32_t controller,
                                        FeederId feeder) {
  std::vector<const Report*> reports;
  for (const Prefix& prefix : episode.prefixes) {
    if (const auto all = prefix.event->reports.find(feeder); all != prefix.event->reports.end()) {
      for (const Report& report : all->second) {
        if (report.controller == controller) {
          reports.push_back(&report);
        }
      }
    }
  }
  std::ranges::stable_sort(reports, {}, &Report::time);
  return reports;
}

/// Whether the controller was running, and reached by a detector, for each of the events.
bool is_reached_directly(const RunRecords& run, std::span<const Prefix> prefixes,
                         NodeId controller) {
  return run.faults.is_running(controller, {prefixes.front().event->time - controller_start_time,
                                            prefixes.back().event->time + report_deadline}) &&
         std::ranges::all_of(prefixes, [&](const Prefix& prefix) {
           return run.count_paths(*prefix.event, controller, trip_deadline) > 0;
         });
}

bool has_stored(const RunRecords& run, std::uint32_t controller, const Prefix& prefix) {
  const auto digests = run.versions.find(prefix.version);
  return prefix.version == 0 || digests == run.versions.end() ||
         std::ranges::any_of(digests->second, [&](const auto& digest) {
           return digest.second.contains(controller) &&
                  digest.second.at(controller) <= prefix.event->time;
         });
}

/// A controller that the detectors have only just begun to reach has had no source of the table,
/// and their results can lack the extra feeders of a combined entry.
bool may_lack_combined_entry(const RunRecords& run, const Prefix& prefix, NodeId controller,
                             FeederId feeder) {
  const Interval interval{prefix.event->time - start_up_time, prefix.event->time};
  return !prefix.single_entry.contains(feeder) && !has_stored(run, controller.index, prefix) &&
         std::ranges::all_of(run.get_detectors(*prefix.event), [&](NodeId detector) {
           return run.faults.count_paths(detector, controller, interval) == 0;
         });
}

std::optional<Duration> find_latency(const std::vector<const Report*>& reports, TimePoint start) {
  return reports.empty() ? std::nullopt : std::optional(reports.front()->time - start);
}

void check_final_status(const Audit& audit, const Event& event, NodeId controller, FeederId feeder,
                        std::vector<const Report*> reports) {
  const TimePoint deadline = event.time + final_report_deadline;
  if (deadline > audit.run.span.to ||
      !audit.run.faults.is_running(controller, {event.time, deadline})) {
    return;
  }
  std::erase_if(reports, [](const Report* report) { return report->status == "unconfirmed"; });
  const std::optional<Duration> latency = find_latency(reports, event.time);
  if (!audit.findings.check(Promise::p3, latency && *latency <= final_report_deadline,
                            "event {}: controller {} had no final status for feeder {} after 1 s",
                            event.id, controller.index, feeder)) {
    audit.findings.count_miss(audit.run.stalls, event.time, final_report_deadline, latency);
  }
}

void check_controller(const Audit& audit, const Episode& episode, std::span<const Prefix> prefixes,
                      NodeId controller) {
  const Prefix& prefix = prefixes.back();
  const Event& event = *prefix.event;
  const bool may_miss_event =
      count_tolerated_losses(compute_miss_probability(audit.run, prefixes, controller)) > 0;
  for (const FeederId feeder : prefix.targets) {
    const std::vector<const Report*> reports = list_reports(episode, controller.index, feeder);
    const Duration latency = reports.empty() ? Duration::max() : reports.front()->time - event.time;
    if (!reports.empty()) {
      audit.findings.report_latencies.push_back(std::max(latency, Duration::zero()));
      if (audit.run.is_open(feeder, event.time + trip_deadline)) {
        ++audit.findings.healthy_report_count;
        audit.findings.unconfirmed_report_count += reports.front()->status == "unconfirmed" ? 1 : 0;
      }
    }
    if (latency <= report_deadline) {
      audit.findings.check(Promise::p3, true, "");
      check_final_status(audit, event, controller, feeder, reports);
    } else if (may_miss_event && !reports.empty()) {
      audit.findings.add_exception(Promise::p3, "late, outside the loss envelope");
    } else if (episode.has_mixed_versions()) {
      audit.findings.add_exception(Promise::p3, "episode with mixed versions, judged under P1");
    } else if (!reports.empty() && may_lack_combined_entry(audit.run, prefix, controller, feeder)) {
      audit.findings.add_exception(Promise::p3,
                                   "combined entry at a controller that was just cut off");
    } else {
      audit.findings.count_miss(audit.run.stalls, event.time, report_deadline,
                                find_latency(reports, event.time));
      audit.findings.check(Promise::p3, false, "event {}: controller {} reported feeder {} {}",
                           event.id, controller.index, feeder,
                           reports.empty()
                               ? "at no time"
                               : fmt::format("after {:.1f} ms", to_milliseconds(latency)));
    }
  }
}

/// A controller that no detector reaches learns of a trip from the substation's confirmation.
void check_confirmed_trips(const Audit& audit, const Episode& episode, const Event& event,
                           NodeId controller) {
  const RunRecords& run = audit.run;
  for (const auto& [feeder, command] : episode.trips) {
    const Interval interval{command->time, command->time + final_report_deadline};
    const NodeId substation{Role::substation, run.grid.get_feeder_substation(feeder)};
    if (command->has_operated && command->event_id == event.id && interval.to <= run.span.to &&
        run.faults.is_running(controller, {interval.from - controller_start_time, interval.to}) &&
        run.faults.count_paths(substation, controller, interval) > 0 &&
        run.faults.compute_path_failure_probability(interval) < max_reliable_failure_probability) {
      const std::optional<Duration> latency =
          find_latency(list_reports(episode, controller.index, feeder), command->time);
      if (!audit.findings.check(
              Promise::p3, latency && *latency <= final_report_deadline,
              "event {}: controller {} had not reported feeder {} 1 s after its trip", event.id,
              controller.index, feeder)) {
        audit.findings.count_miss(audit.run.stalls, command->time, final_report_deadline, latency);
      }
    }
  }
}

void check_tripped_reports(const Audit& audit, const Episode& episode, const Event& event) {
  for (const auto& [feeder, reports] : event.reports) {
    const TimePoint opened_at = audit.run.find_open_time(feeder, episode.span.from);
    for (const Report& report : reports) {
      if (report.status == "tripped") {
        audit.findings.check(
            Promise::p3, report.time >= opened_at,
            "event {}: controller {} reported feeder {} as tripped while it was closed", event.id,
            report.controller, feeder);
      }
    }
  }
}

}  // namespace

void check_reports(const Audit& audit) {
  for (const Episode& episode : audit.episodes) {
    for (std::size_t count = 1; count <= episode.prefixes.size(); ++count) {
      const auto prefixes = std::span(episode.prefixes).first(count);
      check_tripped_reports(audit, episode, *prefixes.back().event);
      for (NodeId node{Role::controller, 0}; node.index < audit.run.controller_count;
           ++node.index) {
        if (is_reached_directly(audit.run, prefixes, node)) {
          check_controller(audit, episode, prefixes, node);
        } else {
          audit.findings.add_exception(Promise::p3, "controller stopped, starting or not reached");
          check_confirmed_trips(audit, episode, *prefixes.back().event, node);
        }
      }
    }
  }
}

}  // namespace ras::sim::audit
