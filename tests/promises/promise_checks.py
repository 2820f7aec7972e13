"""The promises of docs/guarantees.md, checked literally against a run's records.

Unlike the audit, these checks excuse neither packet loss nor a make-up that was not ordered.
"""

import math
from itertools import pairwise

from run_model import MILLISECOND_US, SECOND_US, Run
from run_records import Violation, group_records, validate_files

TRIP_DEADLINE_US = 100 * MILLISECOND_US
REPORT_DEADLINE_US = 150 * MILLISECOND_US
FINAL_REPORT_DEADLINE_US = SECOND_US
OVERLAP_US = 200 * MILLISECOND_US
TABLE_PERIOD_US = 2 * SECOND_US
TABLE_LIFE_US = 10 * SECOND_US
FIRST_UNDERFREQUENCY_STAGE_HZ = 48.8


def check_references(run):
    files = run.files
    if len(run.detections) != len(files["detections"]):
        yield Violation("format", "repeated event ID", "detections.jsonl")
    for name in ("reports", "acknowledgements", "paths"):
        for event_id in {record["event_id"] for record in files[name]} - set(run.detections):
            yield Violation("P8", "record of an undetected event", f"{name}.jsonl: {event_id}")
    for record in files["breakers"]:
        if any(record[key] != run.feeders[record["feeder"]][key] for key in ("substation", "zone")):
            yield Violation("format", "wrong substation or zone", str(record))
    substations = {record["substation"] for record in files["feeders"]}
    for event_id in run.detections:
        if any((event_id, substation) not in run.floors_us for substation in substations):
            yield Violation("format", "missing path", event_id)
        if sum(event_id in record["event_ids"] for record in files["physics"]) != 1:
            yield Violation("format", "event not in one physics record", event_id)


def check_entries(run):
    for episode in run.episodes:
        record = episode.record
        if episode.times_us != sorted(episode.times_us):
            yield Violation("P1", "events not in detection order", episode.name)
        if None in episode.prefix_tables:
            yield Violation("P1", "table not archived", episode.name)
            continue
        prefixes, loads_kw = [], {}
        for count, table in enumerate(episode.prefix_tables, 1):
            entry = table.compute_entry(episode.list_rule_inputs(count)).tolist()
            loads_kw = {feeder: table.details["feeder_kw"][feeder] for feeder in entry} | loads_kw
            prefixes.append(set(loads_kw))
        if prefixes != list(map(set, record["prefix_feeders"])):
            yield Violation("P1", "prefix_feeders differs from the rule", episode.name)
        if prefixes[-1] != set(record["entry_feeders"]):
            yield Violation("P1", "entry_feeders differs from the rule", episode.name)
        entry_mw = sum(loads_kw.values()) / 1000
        if abs(entry_mw - record["entry_mw"]) > 0.01:
            yield Violation("P1", "entry_mw differs from the rule", f"{episode.name}: {entry_mw}")


def check_durable_versions(run):
    stores = group_records(run.files["versions"], "version", "digest")

    def is_committed(key, time_us):
        holders = {record["controller"] for record in stores[key] if record["time_us"] <= time_us}
        return 2 * len(holders) > run.controller_count

    committed = [key[0] for key in stores if is_committed(key, math.inf)]
    for version in {version for version in committed if committed.count(version) > 1}:
        yield Violation("P1", "two committed contents", f"version {version}")
    for version, trips in group_records(run.trips, "version").items():
        keys = [key for key in stores if key[0] == version]
        if version != 0 and not any(is_committed(key, trips[0]["time_us"]) for key in keys):
            yield Violation("P1", "trip from a version without a majority", str(trips[0]))


def check_single_version(run):
    def is_excused(start_us, end_us):
        """The controllers can raise the alarm only after a partition has healed."""
        has_fault = run.has_clock_fault(end_us) or run.find_partitions(start_us, end_us)
        return has_fault and run.find_alarmed_nodes("mixed_versions", start_us, math.inf)

    for episode in run.episodes:
        versions = {t["version"] for t in episode.commands if t["cause"] in ("table", "makeup")}
        if versions - {episode.version} and not is_excused(
            episode.times_us[0], episode.times_us[-1]
        ):
            detail = f"{episode.name} on {episode.version}: {sorted(versions)}"
            yield Violation("P1", "mixed versions", detail)
    episode_names = {event_id: e.name for e in run.episodes for event_id in e.event_ids}
    for first, second in pairwise(run.detections.values()):
        event_ids = (first["event_id"], second["event_id"])
        if (
            second["time_us"] - first["time_us"] <= OVERLAP_US
            and len({episode_names[e] for e in event_ids if e in episode_names}) > 1
            and not is_excused(first["time_us"], second["time_us"])
        ):
            yield Violation("P1", "overlapping events in two episodes", str(event_ids))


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


def check_at_most_once(run):
    for commands in run.commands.values():
        commanded, operated, reclosed = set(), set(), set()
        for command in commands:
            if command["command"] == "close":
                if command["operated"]:
                    reclosed |= commanded
            elif command["cause"] != "underfrequency":
                event_id = command["event_id"]
                if event_id in reclosed or (command["operated"] and event_id in operated):
                    yield Violation("P4", "repeated trip", str(command))
                commanded.add(event_id)
                if command["operated"]:
                    operated.add(event_id)


def find_underfrequency_trips(run, episode):
    """Those that opened a feeder after the episode's first event and before the next episode's."""
    start_us = episode.times_us[0]
    end_us = min(
        (e.times_us[0] for e in run.episodes if e.times_us[0] > start_us), default=math.inf
    )
    return [
        trip
        for trip in run.trips
        if trip["cause"] == "underfrequency"
        and trip["operated"]
        and start_us <= trip["time_us"] < end_us
    ]


def check_total_shed(run):
    for episode in run.episodes:
        if episode.table is None:
            continue
        loads_mw = {
            t.feeder: episode.table.details["feeder_kw"][t.feeder] / 1000 for t in episode.targets
        }
        open_mw = sum(mw for f, mw in loads_mw.items() if run.is_open(f, episode.times_us[0]))
        entry_mw = episode.record["entry_mw"] - open_mw
        shed_mw = sum(trip["load_mw"] for trip in episode.operations)
        tolerance_mw = max([0.05 * entry_mw, *loads_mw.values()])
        has_default_trips = any(trip["cause"] == "default" for trip in episode.operations)
        detail = f"{episode.name}: {shed_mw:.1f} MW of {entry_mw:.1f} MW"
        # The local default lists nominal loads, so its lower bound is judged by those.
        opened_mw = sum(loads_mw.get(trip["feeder"], 0) for trip in episode.operations)
        staged_mw = sum(trip["load_mw"] for trip in find_underfrequency_trips(run, episode))
        if (
            staged_mw + max(shed_mw, opened_mw if episode.uses_default else 0)
            < entry_mw - tolerance_mw
        ):
            yield Violation("P5", "shed below the entry", detail)
        elif shed_mw > entry_mw + tolerance_mw and not has_default_trips:
            yield Violation("P5", "shed above the entry", detail)


def check_degraded_operation(run):
    for trip in run.trips:
        if trip["cause"] in ("table", "default") and (trip["cause"] == "default") != (
            trip["version"] == 0
        ):
            yield Violation("P6", "cause contradicts version", str(trip))
        table = run.tables.get(str(trip["version"]))
        if trip["cause"] == "table" and table and trip["event_id"] in run.detections:
            detection_us = run.detections[trip["event_id"]]["time_us"]
            if detection_us - table.document["snapshot_time_us"] > TABLE_LIFE_US:
                yield Violation("P6", "trip from a stale table", str(trip))
    for episode in run.episodes:
        interval_us = (episode.times_us[0] - SECOND_US, episode.times_us[-1] + SECOND_US)
        degraded = run.find_alarmed_nodes("degraded", *interval_us)
        if episode.uses_default or any(node.startswith("detector") for node in degraded):
            continue
        for trip in episode.operations:
            if trip["cause"] == "default" and f"substation:{trip['substation']}" not in degraded:
                yield Violation("P6", "default trip without the degraded flag", str(trip))


def check_history(run):
    recorded = [event_id for record in run.files["episodes"] for event_id in record["event_ids"]]
    for event_id in set(recorded) - set(run.detections):
        yield Violation("P8", "record of an undetected event", f"episodes.jsonl: {event_id}")
    acknowledgements = group_records(run.files["acknowledgements"], "event_id")
    reachable = {key[0] for key, floor_us in run.floors_us.items() if floor_us is not None}
    for event_id in reachable | set(acknowledgements):
        if (count := recorded.count(event_id)) != 1:
            yield Violation("P7", "event not in one episode", f"{event_id} is in {count}")
    for episode in run.episodes:
        tripped = set(episode.record["tripped_feeders"])
        acknowledged = {r["feeder"] for e in episode.event_ids for r in acknowledgements[e]}
        opened = {trip["feeder"] for trip in episode.operations}
        # A controller infers the trip of a target that under-frequency shedding has opened.
        opened |= {t.feeder for t in episode.targets} & {
            trip["feeder"] for trip in find_underfrequency_trips(run, episode)
        }
        for rule, feeders in (
            ("acknowledged trip lost", acknowledged - {None} - tripped),
            ("history has a trip that did not happen", tripped - opened),
        ):
            for feeder in feeders:
                yield Violation("P7", rule, f"{episode.name}: feeder {feeder}")


def check_real_causes(run):
    frequencies_hz = [record["min_frequency_hz"] for record in run.files["physics"]]
    for trip in run.trips:
        if trip["cause"] == "underfrequency":
            if min(frequencies_hz, default=0) > FIRST_UNDERFREQUENCY_STAGE_HZ:
                yield Violation("P8", "trip without an under-frequency", str(trip))
        elif trip["time_us"] <= run.detections.get(trip["event_id"], trip)["time_us"]:
            yield Violation("P8", "trip without an event", str(trip))
    for episode in run.episodes:
        due_us = {target.feeder: target.detection_us for target in episode.targets}
        for trip in episode.commands:
            if trip["cause"] != "table" or trip["version"] != episode.version:
                continue
            if trip["time_us"] < due_us.get(trip["feeder"], math.inf):
                yield Violation("P8", "feeder outside the entry", str(trip))


def check_security(run):
    for record in run.files["physics"]:
        episodes = [e for e in run.episodes if set(e.event_ids) & set(record["event_ids"])]
        is_secure = (
            record["max_loading_percent"] <= 100
            and record["min_frequency_hz"] > FIRST_UNDERFREQUENCY_STAGE_HZ
        )
        if not is_secure and not any(
            e.table and e.table.is_alarmed(e.contingencies) for e in episodes
        ):
            yield Violation("P8", "insecure grid without a prior alarm", str(record))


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
    if (actual["count"], round(max(actual["max"] or 0, 0) * MILLISECOND_US)) != expected:
        yield Violation("summary", "wrong trip latency", f"{actual}, expected {expected}")


CHECKS = (
    check_references,
    check_entries,
    check_durable_versions,
    check_single_version,
    check_trip_deadlines,
    check_reports,
    check_true_reports,
    check_at_most_once,
    check_total_shed,
    check_degraded_operation,
    check_history,
    check_real_causes,
    check_security,
    check_summary,
)


def find_violations(files):
    """`files` is the result of read_files. Promises are checked only if every field is valid."""
    if violations := list(validate_files(files)):
        return violations
    run = Run(files)
    return [violation for check in CHECKS for violation in check(run)]
