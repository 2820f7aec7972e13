// P3: what each controller told its operator client.

#include "base/time_units.hpp"
#include "sim/audit/promise_checks.hpp"

namespace ras::sim::audit {
namespace {

constexpr Duration final_report_deadline = 1s;

/// Id is FeederId or UnitId, here and below.
template <typename Id>
Excuse find_report_excuse(const RunRecords& run, const ExpectedShed& shed, NodeId controller,
                          Id target, Duration deadline, bool is_late) {
  const Loss& loss = *shed.loss;
  const Excuse excuse = choose_excuse(
      run.find_delivery_fault(loss, controller, run.trip_deadline),
      excuse_if(!run.faults.is_running(controller, {loss.time, loss.time + deadline}),
                "the node was down or starting"),
      excuse_if(run.is_degraded(run.get_substation(target), loss),
                "the substation was flagged degraded"),
      is_late ? find_missed_list(run, shed, controller, deadline, false) : nullptr,
      excuse_if(is_late && find_missed_table(run, shed, controller) != nullptr &&
                    std::ranges::all_of(loss.detectors,
                                        [&](NodeId node) { return run.is_degraded(node, loss); }),
                "both the node and the detectors can have lacked the table"));
  const ActuatorId actuator(target);
  if (excuse != nullptr ||
      (actuator.is_feeder() && shed.certain_targets.contains(actuator.index))) {
    return excuse;
  }
  // A controller learns only from a confirmation that a substation has used another version.
  return choose_excuse(find_missed_table(run, shed, controller),
                       find_disagreement(run, shed, controller),
                       loss.history_version == shed.table->version
                           ? nullptr
                           : find_disagreement(run, shed, run.get_substation(target)));
}

/// Checks that the controller's first report of the target, or its first final one, is on time.
/// It may name any of the open losses. Returns that report, or nullptr.
template <typename Id>
const Report* check_report(const Audit& audit, const ExpectedShed& shed, NodeId controller,
                           Id target, bool is_final) {
  const Loss& loss = *shed.loss;
  const std::vector<Report>& reports = audit.run.get_reports(target);
  const auto report = std::find_if(
      std::ranges::lower_bound(reports, shed.get_first_open_loss().time, {}, &Report::time),
      reports.end(), [&](const Report& item) {
        return item.controller == controller && !(is_final && item.status == "unconfirmed");
      });
  const auto time = report == reports.end() ? std::nullopt : std::optional(report->time);
  const Duration deadline = is_final ? final_report_deadline : audit.run.report_deadline;
  const Verdict verdict(time && *time <= loss.time + deadline, [&] {
    return find_report_excuse(audit.run, shed, controller, target, deadline,
                              time && *time <= loss.time + final_report_deadline);
  });
  if (!audit.findings.check(is_final ? "P3 final report" : "P3 first report", verdict,
                            "event {}: controller {} reported {} of version {} after {:.1f} ms",
                            loss.name, controller.index, to_string(ActuatorId(target)),
                            shed.table->version,
                            time ? to_milliseconds(*time - loss.time) : INFINITY)) {
    audit.count_miss(loss, controller, deadline, time);
  }
  return time && verdict.excuse == nullptr ? &*report : nullptr;
}

template <typename Id>
void check_target(const Audit& audit, const ExpectedShed& shed, NodeId controller, Id target) {
  const Report* const first = check_report(audit, shed, controller, target, false);
  if (first == nullptr) {
    return;
  }
  const Duration latency = std::max(first->time - shed.loss->time, 0us);
  audit.findings.report_latencies.push_back(latency);
  if (audit.run.is_open(target, shed.loss->time + audit.run.trip_deadline)) {
    ++audit.findings.healthy_report_count;
    audit.findings.unconfirmed_report_count += first->status == "unconfirmed" ? 1 : 0;
  }
  if (latency <= audit.run.report_deadline) {
    check_report(audit, shed, controller, target, true);
  }
}

template <typename Id>
void check_targets(const Audit& audit, const ExpectedShed& shed, const std::set<Id>& targets) {
  for (const Id target : targets) {
    for (const NodeId controller : audit.run.faults.get_controllers()) {
      if (!audit.run.is_open(target, shed.loss->time)) {
        check_target(audit, shed, controller, target);
      }
    }
  }
}

template <typename Id>
void check_true_reports(const Audit& audit, Id target) {
  const RunRecords& run = audit.run;
  for (const Report& report : run.get_reports(target)) {
    const auto is_true_of = [&](const Loss* loss) {
      return loss != nullptr &&
             (report.status != "tripped" ||
              run.find_open_time(target, audit.sheds[loss->index].get_first_open_loss().time) <=
                  report.time);
    };
    const bool is_true =
        is_true_of(report.loss) || (report.loss != nullptr && is_true_of(report.history_loss));
    audit.findings.check(
        "P3 true report", is_true, "event {}: controller {} falsely reported {} as {} at {:.3f} s",
        report.loss != nullptr ? std::string_view(report.loss->name) : "with no loss",
        report.controller.index, to_string(ActuatorId(target)), report.status,
        to_seconds(report.time - run.span.from));
  }
}

}  // namespace

void check_reports(const Audit& audit) {
  for (const ExpectedShed& shed : audit.sheds) {
    check_targets(audit, shed, shed.targets);
    check_targets(audit, shed, shed.unit_targets);
  }
  for (FeederId feeder = 0; feeder < audit.run.reports.size(); ++feeder) {
    check_true_reports(audit, feeder);
  }
  for (std::uint32_t generator = 0; generator < audit.run.unit_reports.size(); ++generator) {
    check_true_reports(audit, UnitId{generator});
  }
}

}  // namespace ras::sim::audit
