// P3 and P7: what the controllers tell the operators and the field.

#include "sim/deterministic/checkers.hpp"
#include "sim/deterministic/scheduler.hpp"

namespace ras::sim::deterministic {
namespace {

/// The best status that the controller had reported for the feeder, under any event of the episode.
std::optional<TargetStatus> find_status(const NodeTrace& controller, const Prefix& episode,
                                        FeederId feeder, TimePoint time) {
  std::optional<TargetStatus> status;
  for (const AnalyzedEvent& event : episode) {
    const auto reports = controller.reports.find(event.record.id);
    if (reports == controller.reports.end()) {
      continue;
    }
    for (const ReportRecord& record : reports->second) {
      if (record.report.feeder == feeder && record.time <= time) {
        status = std::max(status, std::optional(record.report.status));
      }
    }
  }
  return status;
}

void check_report_deadlines(const Analysis& analysis, const Prefix& episode, const Prefix& prefix,
                            std::uint32_t index, Findings& findings) {
  const NodeTrace& controller = analysis.trace.get_node({Role::controller, index});
  const TimePoint time = prefix.get_last_time();
  const TimePoint heard_by = time + limits::trip_deadline;
  // A controller that is still recovering has no table, but a bitmap gives it a first event's
  // entry.
  const bool can_know_targets =
      prefix.get_pin().version == default_version
          ? analysis.list_tables(default_version, time + limits::report_deadline).size() == 1
          : holds_table(controller, prefix.get_pin(), prefix.get_first_time()) == Certainty::yes ||
                (prefix.size() == 1 && Analysis::has_bitmap(controller, prefix, heard_by));
  // The substations' confirmations outvote a controller's own record of an event.
  const bool is_informed = can_know_targets && analysis.has_heard_in_time(controller, prefix) &&
                           analysis.is_unanimous(prefix);
  for (const auto& [rule, delay, min_status] :
       {std::tuple("P3 first report", limits::report_deadline, TargetStatus::unconfirmed),
        std::tuple("P3 final report", limits::final_report_deadline, TargetStatus::unreachable)}) {
    if (!findings.assume(
            rule, is_informed && is_working(controller, time, time + delay, ClockQuality::exact))) {
      continue;
    }
    const TimePoint deadline = time + delay;
    const TargetStatus expected = min_status;
    const auto targets = list_feeders(analysis.compute_targets(prefix));
    const auto missed = std::ranges::find_if(targets, [&](FeederId feeder) {
      return find_status(controller, episode, feeder, deadline) < expected;
    });
    findings.check(rule, missed == targets.end(), [&] {
      return fmt::format("controller {} is late for feeder {} of {}", index, *missed,
                         describe_event(*prefix.back().detection));
    });
  }
}

void check_report_truth(const Analysis& analysis, std::uint32_t index, Findings& findings) {
  const NodeTrace& controller = analysis.trace.get_node({Role::controller, index});
  for (const Prefix& prefix : analysis.get_prefixes()) {
    const auto reports = controller.reports.find(prefix.get_last_id());
    if (reports == controller.reports.end()) {
      continue;
    }
    for (const ReportRecord& record : reports->second) {
      if (record.report.status != TargetStatus::tripped) {
        continue;
      }
      const bool was_open = analysis.trace.open_feeders.is_ever(
          prefix.get_first_time(), record.time,
          [&](const FeederSet& open) { return open[record.report.feeder]; });
      findings.check("P3 true report", was_open, [&] {
        return fmt::format("controller {} reports closed feeder {} as tripped at {:.6f} for {}",
                           index, record.report.feeder, to_run_seconds(record.time),
                           describe_event(*prefix.back().detection));
      });
    }
  }
}

void check_history_completeness(const Analysis& analysis, Findings& findings) {
  const auto& history = analysis.trace.settled_history;
  for (const CommandTrace& trip : analysis.trace.commands) {
    const BreakerCommand& command = trip.command;
    if (trip.has_operated && command.event &&
        findings.assume("P7 complete history", history && has_kept_trip(analysis, trip))) {
      findings.check("P7 complete history", history->contains({*command.event, command.feeder}),
                     [&] { return "no record of " + describe_command(trip); });
    }
  }
}

}  // namespace

void check_reports(const Analysis& analysis, Findings& findings) {
  for (std::uint32_t index = 0; index < analysis.trace.numbering.controller_count; ++index) {
    for (const Prefix& episode : analysis.get_episodes()) {
      for (std::size_t size = 1; size <= episode.size(); ++size) {
        check_report_deadlines(analysis, episode, Prefix(episode.data(), size), index, findings);
      }
    }
    check_report_truth(analysis, index, findings);
  }
}

void check_durability(const Analysis& analysis, Findings& findings) {
  check_history_completeness(analysis, findings);
  const Trace& trace = analysis.trace;
  for (std::size_t index = 0; index < trace.final_histories.size(); ++index) {
    const auto& history = trace.final_histories[index];
    findings.check("P7 recovery", history.has_value(), [&] {
      return fmt::format("controller {} has not caught up after the final power loss", index);
    });
    if (!history) {
      continue;
    }
    for (const HistoryItem& item : trace.acknowledged_items) {
      findings.check("P7 acknowledged item", history->contains(item), [&] {
        return fmt::format("controller {} has lost {} of event {}", index,
                           item.second ? fmt::format("feeder {}", *item.second) : "the record",
                           to_string(item.first));
      });
    }
  }
}

}  // namespace ras::sim::deterministic
