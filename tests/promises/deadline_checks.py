"""P2 and P3, and the latency that the summary states."""

from run_model import (
    FINAL_REPORT_DEADLINE_US,
    MILLISECOND_US,
    REPORT_DEADLINE_US,
    TABLE_PERIOD_US,
    TRIP_DEADLINE_US,
)
from run_records import Violation, group_records


def list_due_targets(episode):
    return [t for t in episode.targets if t.floor_us is not None and not t.is_open_already]


def can_be_late(run, episode, target):
    """A substation that has just missed a push gets a combined entry's extra feeders late."""
    contingency = run.detections[target.event_id]["contingency"]
    node = f"substation:{run.feeders[target.feeder]['substation']}"
    interval_us = (episode.times_us[0] - TABLE_PERIOD_US, target.detection_us)
    return (
        episode.table is not None
        and target.feeder not in episode.table.compute_entry([contingency])
        and (run.is_stopped(node, *interval_us) or run.is_cut_off(node, "controller", *interval_us))
    )


def check_trip_deadlines(run):
    for episode in run.episodes:
        for target in list_due_targets(episode):
            if target.command_us is None:
                yield Violation("P2", "reachable target not commanded", str(target))
                continue
            latency_us = target.command_us - target.detection_us
            if latency_us > TRIP_DEADLINE_US and not can_be_late(run, episode, target):
                yield Violation("P2", "late trip", f"{latency_us} us, {target}", is_late=True)


def check_target_reports(run, episode, target, controller):
    reports = [
        report
        for report in run.reports[controller, target.feeder]
        if report["event_id"] in episode.event_ids
    ]
    final_reports = [report for report in reports if report["status"] != "unconfirmed"]
    detail = f"controller {controller}, {target}"
    if not final_reports:
        yield Violation("P3", "no final report" if reports else "target not reported", detail)
        return
    for name, report, deadline_us in (
        ("first", reports[0], REPORT_DEADLINE_US),
        ("final", final_reports[0], FINAL_REPORT_DEADLINE_US),
    ):
        if (latency_us := report["time_us"] - target.detection_us) > deadline_us:
            yield Violation("P3", f"late {name} report", f"{latency_us} us, {detail}", is_late=True)


def check_reports(run):
    for episode in run.episodes:
        interval_us = (episode.times_us[0], episode.times_us[-1] + FINAL_REPORT_DEADLINE_US)
        for controller in range(run.controller_count):
            node = f"controller:{controller}"
            if run.is_stopped(node, *interval_us) or run.is_cut_off(node, "detector", *interval_us):
                continue
            for target in episode.targets:
                if not target.is_open_already:
                    yield from check_target_reports(run, episode, target, controller)


def check_true_reports(run):
    for (_, feeder), reports in run.reports.items():
        commands = run.commands[feeder]
        for report in reports:
            detection_us = run.detections.get(report["event_id"], report)["time_us"]
            trips = [
                command
                for command in commands
                if command["command"] == "trip" and command["time_us"] <= report["time_us"]
            ]
            has_opened = run.is_open(feeder, detection_us) or any(
                trip["operated"] and trip["time_us"] >= detection_us for trip in trips
            )
            if report["status"] == "tripped" and not has_opened:
                yield Violation("P3", "closed feeder reported as tripped", str(report))
        for event_id, history in group_records(reports, "event_id").items():
            if history[-1]["status"] == "breaker_failed" and any(
                command["operated"] and command.get("event_id") == event_id for command in commands
            ):
                yield Violation("P3", "open feeder reported as failed", str(history[-1]))


def check_summary(run):
    summary = run.files["summary"]
    if summary["passed"] == any(counts["violated"] for counts in summary["promises"].values()):
        yield Violation("summary", "passed contradicts the counts", str(summary["passed"]))
    latencies_us = [
        target.command_us - target.detection_us
        for episode in run.episodes
        for target in list_due_targets(episode)
        if target.command_us is not None
    ]
    actual = summary["trip_latency_ms"]
    expected = (len(latencies_us), max([0, *latencies_us]))
    # Otherwise the history's targets and their order are not exactly the ground truth's.
    is_comparable = all(
        episode.version != 0
        and episode.carried_count == 0
        and episode.times_us == sorted(episode.times_us)
        and all(trip["cause"] != "default" for trip in episode.commands)
        for episode in run.episodes
    )
    if (
        is_comparable
        and (actual["count"], round(max(actual["max"] or 0, 0) * MILLISECOND_US)) != expected
    ):
        yield Violation("summary", "wrong trip latency", f"{actual}, expected {expected}")
