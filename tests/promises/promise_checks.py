"""The promises of docs/guarantees.md, checked literally against a run's records.

Unlike the audit, these checks excuse neither packet loss nor a make-up that was not ordered.
"""

import math
from itertools import pairwise

from deadline_checks import check_reports, check_summary, check_trip_deadlines, check_true_reports
from run_model import MAX_RELAY_DELAY_US, OVERLAP_US, TABLE_LIFE_US, TRIP_DEADLINE_US, Run
from run_records import Violation, group_records, validate_files

FIRST_UNDERFREQUENCY_STAGE_HZ = 48.8
FREQUENCY_LOOP_PICKUP_HZ = 49.5
FREQUENCY_CAUSES = ("underfrequency", "frequency_loop")
MAX_FREQUENCY_PU = 1.03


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
        # The scheme orders events by their votes, and the ground truth by their first relays.
        if any(first > second + MAX_RELAY_DELAY_US for first, second in pairwise(episode.times_us)):
            yield Violation("P1", "events not in detection order", episode.name)
        if episode.version == 0:
            continue
        if episode.table is None:
            yield Violation("P1", "table not archived", episode.name)
            continue
        prefixes = [episode.compute_entry(index + 1) for index in range(len(episode.event_ids))]
        if prefixes != list(map(set, record["prefix_feeders"])):
            yield Violation("P1", "prefix_feeders differs from the rule", episode.name)
        if prefixes[-1] != set(record["entry_feeders"]):
            yield Violation("P1", "entry_feeders differs from the rule", episode.name)
        entry_mw = episode.sum_load_mw(prefixes[-1])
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


def get_shed_cause(trip):
    """A make-up on version 0 is a part of the local default's shed."""
    return "default" if (trip["cause"], trip["version"]) == ("makeup", 0) else trip["cause"]


def check_single_version(run):
    def is_excused(start_us, end_us):
        """The controllers can raise the alarm only after a partition has healed."""
        has_fault = run.has_clock_fault(end_us) or run.find_partitions(start_us, end_us)
        return has_fault and run.find_alarmed_nodes("mixed_versions", start_us, math.inf)

    for episode in run.episodes:
        versions = {
            trip["version"]
            for trip in episode.commands
            if get_shed_cause(trip) in ("table", "makeup")
            and episode.version not in trip.get("alternative_versions", ())
        }
        if versions - {episode.version} and not is_excused(
            episode.times_us[0], episode.times_us[-1]
        ):
            detail = f"{episode.name} on {episode.version}: {sorted(versions)}"
            yield Violation("P1", "mixed versions", detail)
    recorded = {event_id for episode in run.episodes for event_id in episode.event_ids}
    for first, second in pairwise(run.detections.values()):
        event_ids = (first["event_id"], second["event_id"])
        if (
            second["time_us"] - first["time_us"] <= OVERLAP_US
            and recorded.issuperset(event_ids)
            and not any(set(e.event_ids).issuperset(event_ids) for e in run.episodes)
            and not is_excused(first["time_us"], second["time_us"])
        ):
            yield Violation("P1", "overlapping events in two episodes", str(event_ids))


def check_at_most_once(run):
    for commands in run.commands.values():
        commanded, operated, reclosed = set(), set(), set()
        for command in commands:
            if command["command"] == "close":
                if command["operated"]:
                    reclosed |= commanded
            elif command["cause"] not in FREQUENCY_CAUSES:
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
        if trip["cause"] in FREQUENCY_CAUSES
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
        start_us = episode.times_us[episode.carried_count]
        open_mw = sum(mw for f, mw in loads_mw.items() if run.is_open(f, start_us))
        entry_mw = sum(loads_mw.values()) - open_mw
        shed_mw = sum(trip["load_mw"] for trip in episode.operations)
        tolerance_mw = max([0.05 * entry_mw, *loads_mw.values()])
        default_mw = sum(t["load_mw"] for t in episode.operations if get_shed_cause(t) == "default")
        makeup_mw = sum(t["load_mw"] for t in episode.operations if get_shed_cause(t) == "makeup")
        deferred_mw = min(makeup_mw, episode.compute_withheld_mw())
        detail = f"{episode.name}: {shed_mw:.1f} MW of {entry_mw:.1f} MW"
        staged_mw = sum(trip["load_mw"] for trip in find_underfrequency_trips(run, episode))
        # A new version can also need more for the carried events than they have opened.
        limit_mw = (
            max(entry_mw, episode.record["entry_mw"] - episode.carried_shed_mw)
            if episode.carried_count
            else entry_mw
        )
        if staged_mw + shed_mw < max(entry_mw, episode.compute_own_mw() - open_mw) - tolerance_mw:
            yield Violation("P5", "shed below the entry", detail)
        elif shed_mw - default_mw - deferred_mw > limit_mw + tolerance_mw:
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
        interval_us = (episode.times_us[0], episode.times_us[-1] + TRIP_DEADLINE_US)
        degraded = run.find_alarmed_nodes("degraded", *interval_us)
        for trip in episode.operations:
            node = f"substation:{trip['substation']}"
            if get_shed_cause(trip) == "default" and node not in degraded:
                yield Violation("P6", "default trip without the degraded flag", str(trip))


def check_history(run):
    recorded = [
        event_id
        for record in run.files["episodes"]
        for event_id in record["event_ids"][record.get("carried_event_count", 0) :]
    ]
    for event_id in set(recorded) - set(run.detections):
        yield Violation("P8", "record of an undetected event", f"episodes.jsonl: {event_id}")
    acknowledgements = group_records(run.files["acknowledgements"], "event_id")
    reachable = {key[0] for key, floor_us in run.floors_us.items() if floor_us is not None}
    for event_id in reachable | set(acknowledgements):
        if (count := recorded.count(event_id)) != 1:
            yield Violation("P7", "event not in one episode", f"{event_id} is in {count}")
    for episode in run.episodes:
        tripped = set(episode.record["tripped_feeders"])
        acknowledged = {r["feeder"] for e in episode.own_event_ids for r in acknowledgements[e]}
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
        elif trip["cause"] == "frequency_loop":
            if min(frequencies_hz, default=0) > FREQUENCY_LOOP_PICKUP_HZ:
                yield Violation("P8", "trip without an under-frequency", str(trip))
        elif trip["time_us"] <= run.detections.get(trip["event_id"], trip)["time_us"]:
            yield Violation("P8", "trip without an event", str(trip))
    for episode in run.episodes:
        due_us = {}
        for feeders, time_us in zip(
            episode.record["prefix_feeders"], sorted(episode.times_us), strict=False
        ):
            due_us = dict.fromkeys(feeders, time_us) | due_us
        for trip in episode.commands:
            if trip["cause"] != "table" or trip["version"] != episode.version:
                continue
            if trip["time_us"] < due_us.get(trip["feeder"], math.inf):
                yield Violation("P8", "feeder outside the entry", str(trip))


def check_security(run):
    for record in run.files["physics"]:
        episodes = [e for e in run.episodes if set(e.event_ids) & set(record["event_ids"])]
        limits_mw = {
            overload["branch"]: overload["limit_mw"]
            for episode in episodes
            if episode.table
            for overload in episode.table.details["base_overloads"]
        }
        overloads = record.get("overloads")
        is_secure = (
            record["max_loading_percent"] <= 100
            or (overloads and all(o["flow_mw"] <= limits_mw.get(o["branch"], 0) for o in overloads))
        ) and (record["min_frequency_hz"] > FIRST_UNDERFREQUENCY_STAGE_HZ)
        if not is_secure and not any(
            e.table and e.table.is_alarmed(e.contingencies) for e in episodes
        ):
            yield Violation("P8", "insecure grid without a prior alarm", str(record))


def check_overfrequency(run):
    limit_hz = MAX_FREQUENCY_PU * run.files["grid"]["frequency"]["nominal_hz"]
    for name, field in (("physics", "max_frequency_hz"), ("frequency", "frequency_hz")):
        if (peak_hz := max((record[field] for record in run.files[name]), default=0)) > limit_hz:
            yield Violation("P9", "over-frequency", f"{name}.jsonl: {peak_hz:.2f} Hz")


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
    check_overfrequency,
    check_summary,
)


def find_violations(files):
    """`files` is the result of read_files. Promises are checked only if every field is valid."""
    if violations := list(validate_files(files)):
        return violations
    run = Run(files)
    return [violation for check in CHECKS for violation in check(run)]
