"""P1 to P6: what the breakers received, and what the streams reported, for each burst of losses."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise

from campaign_record import Breaker, Burst, CampaignRecord, get_breaker, get_step_mw
from fault_history import SECOND_US
from findings import Findings

TRIP_DEADLINE_US = 100_000
FIRST_REPORT_DEADLINE_US = 150_000
FINAL_REPORT_DEADLINE_US = SECOND_US
OVERLAP_US = 200_000
TABLE_LIFE_US = 10 * SECOND_US
TABLE_AGE_US = 3_400_000
TOLERANCE = 0.05
ENTRY_CAUSES = ("table", "makeup", "relief")
SPLIT_LIMIT = "losses on two sides of a partition"


@dataclass
class Target:
    breaker: Breaker
    losses: list[dict]  # The shortest prefix of the episode whose entry selects it.

    def get_due_us(self) -> int:
        return max(loss["time_us"] for loss in self.losses)


def list_targets(record: CampaignRecord, burst: Burst) -> list[Target]:
    """Those of the table's entries that were closed at the first loss."""
    targets = {}
    for episode in (episode for episode in burst.episodes if episode["version"]):
        event_ids = episode["event_ids"]
        selections = [
            (event_ids[: index + 1], [("feeder", feeder) for feeder in feeders])
            for index, feeders in enumerate(episode["prefix_feeders"])
        ]
        selections += [
            (read["event_ids"], [("unit", item["unit"]) for item in read["response"]["units"]])
            for read in record.list_what_ifs(episode)
        ]
        selections.append((event_ids, [("unit", unit) for unit in episode["entry_units"]]))
        for prefix, breakers in selections:
            losses = list(filter(None, map(burst.find_loss, prefix)))
            for breaker in breakers if losses else ():
                if breaker[0] == "feeder" or breaker[1] in episode["entry_units"]:
                    targets.setdefault(breaker, Target(breaker, losses))
    return [
        target
        for target in targets.values()
        if not record.was_open(target.breaker, burst.start_us, burst.start_us)
    ]


def is_target_reachable(record: CampaignRecord, target: Target) -> bool:
    node = record.get_substation(target.breaker)
    return all(record.is_reachable(loss, node, TRIP_DEADLINE_US) for loss in target.losses)


def is_split(record: CampaignRecord, burst: Burst) -> bool:
    """Whether some detectors of the burst had no path to others, or could miss tables."""
    start_us, end_us = burst.start_us - TABLE_LIFE_US, burst.start_us + OVERLAP_US
    return bool(record.faults.find_partitions(burst.start_us, end_us)) and not all(
        record.is_connected(f"detector:{2 * site}", start_us, end_us)
        for loss in burst.losses
        for site in loss["detector_sites"]
    )


def check_committed_versions(record: CampaignRecord, findings: Findings) -> None:
    digests = defaultdict(set)
    announced = [event["data"] for event in record.list_stream_events("version")]
    announced += [read["response"]["active_table"] for read in record.list_reads("/status")]
    for table in (table for table in announced if table and table["version"]):
        digests[table["version"]].add(table["digest"])
    for version, found in digests.items():
        findings.check_rule("P1 one content for a version", len(found) == 1, (version, found))
    first_trips = {trip["version"]: trip for trip in reversed(record.trips)}
    for version, trip in first_trips.items():
        if version:
            holders = {
                store["controller"]
                for store in record.files["versions"]
                if store["version"] == version
                and store["time_us"] <= trip["time_us"]
                and store["digest"] in digests.get(version, [store["digest"]])
            }
            has_majority = 2 * len(holders) > len(record.controllers)
            findings.check_rule("P1 majority before use", has_majority, (holders, trip))


def check_one_version(record: CampaignRecord, findings: Findings) -> None:
    for burst in record.bursts:
        limit = SPLIT_LIMIT if is_split(record, burst) else None
        versions = {
            episode["version"]
            for episode in burst.episodes
            if episode["own_event_times_us"][0] < burst.start_us + OVERLAP_US + 20_000
        }
        detail = f"{burst.name}: versions {versions}"
        findings.check_rule("P1 one version for a burst", len(versions) <= 1, detail, limit, True)
        entry = {target.breaker for target in list_targets(record, burst)}
        for trip in burst.trips:
            if trip["cause"] == "table" and trip["operated"]:
                is_target = get_breaker(trip) in entry
                detail = f"{burst.name}: versions {versions}, {trip}"
                findings.check_rule("P1 trip is in the entry", is_target, detail, limit)
        for episode in burst.episodes:
            if episode["version"] and (what_ifs := record.list_what_ifs(episode)):
                entry = what_ifs[-1]["response"]
                difference = set(entry["feeders"]) ^ set(episode["entry_feeders"])
                units = {item["unit"] for item in entry["units"]} ^ set(episode["entry_units"])
                findings.check_rule(
                    "P1 history has the table's entry",
                    not difference and not units,
                    f"{burst.name}: differs in feeders {difference} and units {units}",
                    "an event on a roster" if any(episode["event_has_roster"]) else None,
                )


def find_deadline_limit(record: CampaignRecord, burst: Burst, target: Target) -> str | None:
    node = record.get_substation(target.breaker)
    needs_table = target.breaker[0] == "unit" or len(target.losses) > 1
    if needs_table and not record.is_connected(node, burst.start_us - TABLE_AGE_US, burst.start_us):
        return "a unit or a combined entry at a substation without the table"
    return SPLIT_LIMIT if len(burst.losses) > 1 and is_split(record, burst) else None


def check_trip_deadlines(record: CampaignRecord, findings: Findings) -> None:
    for burst in (burst for burst in record.bursts if not burst.is_monitor_only):
        first_trips = {get_breaker(trip): trip for trip in reversed(burst.trips)}
        for target in list_targets(record, burst):
            if not is_target_reachable(record, target):
                continue
            kind, due_us = target.breaker[0], target.get_due_us()
            trip = first_trips.get(target.breaker)
            latency_us = trip and trip["time_us"] - due_us
            if trip:
                findings.samples[f"{kind} trip ms"].append(latency_us / 1000)
            findings.check_rule(
                f"P2 {kind} within 100 ms",
                trip and latency_us <= TRIP_DEADLINE_US,
                f"{burst.name}: {target.breaker} after {latency_us} us, "
                + record.describe_stalls(due_us, due_us + (latency_us or SECOND_US)),
                find_deadline_limit(record, burst, target),
                is_timing=True,
            )
        for trip in first_trips.values():
            if trip["cause"] == "default" and (loss := burst.find_loss(trip["event_id"])):
                latency_us = trip["time_us"] - loss["time_us"]
                findings.samples["default trip ms"].append(latency_us / 1000)
                is_reachable = record.is_reachable(
                    loss, record.get_substation(get_breaker(trip)), TRIP_DEADLINE_US
                )
                findings.check_rule(
                    "P2 default within 100 ms",
                    latency_us <= TRIP_DEADLINE_US or not is_reachable,
                    f"{burst.name}: {latency_us} us, {trip}, "
                    + record.describe_stalls(loss["time_us"], trip["time_us"]),
                    is_timing=True,
                )


def group_reports(record: CampaignRecord, burst: Burst) -> dict:
    """(time, status) of the reports on the burst's losses, by controller and breaker."""
    reports = defaultdict(list)
    # A controller that has restarted reports earlier events again.
    earlier_ids = {
        event["event_id"]
        for event in record.get_history("/events")
        if event["is_test"] or event["detected_at_us"] < burst.start_us - SECOND_US
    }
    for event in record.list_stream_events("report"):
        if burst.start_us <= event["time_us"] < burst.end_us:
            for item in event["data"]:
                is_current = "test" not in item["event_id"] and item["event_id"] not in earlier_ids
                if is_current and burst.find_loss(item["event_id"]):
                    key = (event["controller"], get_breaker(item))
                    reports[key].append((event["time_us"], item["status"]))
    return reports


def list_listening_controllers(record: CampaignRecord, burst: Burst) -> list[int]:
    """Those that ran and heard the losses, and whose stream was connected before the first."""
    duration_us = OVERLAP_US + FINAL_REPORT_DEADLINE_US
    connected = {
        event["controller"]
        for event in record.list_stream_events("status")
        if 0 < burst.start_us - event["time_us"] < 2 * SECOND_US
    }
    return [
        index
        for index in connected
        if all(
            record.is_reachable(loss, f"controller:{index}", duration_us) for loss in burst.losses
        )
    ]


def check_reports(record: CampaignRecord, findings: Findings) -> None:
    for burst in record.bursts:
        reports = group_reports(record, burst)
        targets = list_targets(record, burst)
        for controller in list_listening_controllers(record, burst):
            limit = SPLIT_LIMIT if is_split(record, burst) else None
            for target in targets:
                due_us, history = target.get_due_us(), reports.get((controller, target.breaker), [])
                final = [report for report in history if report[1] != "unconfirmed"]
                for name, found, deadline_us in (
                    ("first", history, FIRST_REPORT_DEADLINE_US),
                    ("final", final, FINAL_REPORT_DEADLINE_US),
                ):
                    latency_us = found[0][0] - due_us if found else None
                    if found:
                        findings.samples[f"{name} report ms"].append(latency_us / 1000)
                    is_kept = found and latency_us <= deadline_us
                    detail = is_kept or (
                        f"{burst.name}: controller {controller}, {target.breaker} after "
                        f"{latency_us} us, {record.describe_stalls(due_us, due_us + deadline_us)}"
                    )
                    findings.check_rule(f"P3 {name} report", is_kept, detail, limit, True)
        for (controller, breaker), history in reports.items():
            detail = f"{burst.name}: controller {controller}, {breaker}, {history}"
            for time_us, status in history:
                if status == "tripped":
                    has_opened = record.was_open(breaker, burst.start_us, time_us)
                    findings.check_rule("P3 tripped is true", has_opened, detail)
                elif status == "blocked":
                    findings.check_rule("P3 blocked is true", burst.is_monitor_only, detail)
            if history[-1][1] == "breaker_failed":
                has_opened = record.was_open(breaker, burst.start_us, history[-1][0] - 200_000)
                findings.check_rule("P3 breaker_failed is true", not has_opened, detail)


def check_at_most_once(record: CampaignRecord, findings: Findings) -> None:
    for burst in record.bursts:
        trips = [trip for trip in burst.trips if trip["cause"] in (*ENTRY_CAUSES, "default")]
        counts = Counter((get_breaker(t), t["event_id"]) for t in trips if t["operated"])
        for key, count in counts.items():
            findings.check_rule("P4 one opening for an event", count == 1, (burst.name, key))
        event_ids = Counter(
            event["contingency"]
            for event in record.get_history("/events")
            if not event["is_test"]
            and record.find_burst(event["detected_at_us"] + 100_000) is burst
        )
        losses = Counter(loss["contingency"] for loss in burst.losses)
        detail = f"{burst.name}: events {event_ids}"
        findings.check_rule("P4 one event for a loss", not event_ids - losses, detail)


def find_shortfall_limit(record: CampaignRecord, burst: Burst, targets: list[Target]) -> str | None:
    if any(not is_target_reachable(record, target) for target in targets):
        return "silent targets count as shed"
    if record.list_jammed_breakers(burst.start_us) & {target.breaker for target in targets}:
        alarms = [
            alarm["name"]
            for event in record.list_stream_events("alarm")
            if 0 < event["time_us"] - burst.start_us < 5 * SECOND_US
            for alarm in event["data"]
        ]
        if {"shed_incomplete", "unit_not_tripped"} & set(alarms):
            return "jammed targets, with an alarm for the shortfall"
        outcomes = [
            o for o in record.files["physics"] if record.find_burst(o["start_time_us"]) is burst
        ]
        if targets[0].breaker[0] == "unit" and not any(
            outcome["overloads"] for outcome in outcomes
        ):
            return "a jammed unit that leaves no overload is not replaced"
    return next(filter(None, (find_deadline_limit(record, burst, t) for t in targets)), None)


def find_excess_limit(record: CampaignRecord, burst: Burst, kind: str, what_if: list) -> str | None:
    has_lost_supply = any(
        record.grid["contingencies"][contingency]["kind"] != "line"
        for entry in what_if
        for contingency in entry["contingencies"]
    )
    has_replacement = any(trip["cause"] == "makeup" and "actuator" in trip for trip in burst.trips)
    if kind == "unit" and has_lost_supply and not has_replacement:
        return "the entry's units, whose governors were answering a loss of supply"
    return SPLIT_LIMIT if is_split(record, burst) else None


def check_amounts(record: CampaignRecord, findings: Findings) -> None:
    for burst in (burst for burst in record.bursts if not burst.is_monitor_only):
        opened = [trip for trip in burst.trips if trip["operated"]]
        unit_mw = sum(get_step_mw(trip) for trip in opened if "actuator" in trip)
        is_within_cap = unit_mw <= record.grid.get("max_generation_trip_mw", 0)
        findings.check_rule("P5 generation cap", is_within_cap, f"{burst.name}: {unit_mw} MW")
        if not (episodes := [episode for episode in burst.episodes if episode["version"]]):
            continue
        episode = episodes[-1]
        what_if = [read["response"] for read in record.list_what_ifs(episode)[-1:]]
        withheld_mw = sum(entry["withheld_mw"] for entry in what_if)
        for kind, entry_mw in (
            ("feeder", episode["entry_mw"]),
            ("unit", sum(episode["entry_unit_mw"] for episode in burst.episodes)),
        ):
            trips = [trip for trip in opened if get_breaker(trip)[0] == kind]
            total_mw = sum(map(get_step_mw, trips))
            entry_trips = [trip for trip in trips if trip["cause"] in (*ENTRY_CAUSES, "default")]
            shed_mw = sum(map(get_step_mw, entry_trips))
            largest_mw = max(map(get_step_mw, entry_trips), default=0) if kind == "feeder" else 0
            tolerance_mw = max(TOLERANCE * entry_mw, largest_mw, 0.01)
            detail = f"{burst.name}: {shed_mw:.1f} MW for an entry of {entry_mw:.1f} MW"
            if entry_mw:
                findings.samples[f"{kind} MW, % of the entry"].append(100 * shed_mw / entry_mw)
            findings.check_rule(
                f"P5 {kind} MW not above",
                shed_mw <= entry_mw + tolerance_mw + (withheld_mw if kind == "feeder" else 0),
                detail,
                find_excess_limit(record, burst, kind, what_if),
            )
            targets = [t for t in list_targets(record, burst) if t.breaker[0] == kind]
            findings.check_rule(
                f"P5 {kind} MW not below",
                total_mw >= entry_mw - tolerance_mw,
                detail,
                find_shortfall_limit(record, burst, targets),
                is_timing=True,
            )


def check_table_life(record: CampaignRecord, findings: Findings) -> None:
    tables = [event["data"] for event in record.list_stream_events("version")]
    tables += [read["response"]["active_table"] for read in record.list_reads("/status")]
    snapshots_us = {table["version"]: table["snapshot_time_us"] for table in filter(None, tables)}
    for first_us, second_us in pairwise(sorted(snapshots_us[v] for v in snapshots_us if v)):
        findings.samples["table interval s"].append((second_us - first_us) / SECOND_US)
        has_quorum = all(record.is_connected(c, first_us, second_us) for c in record.controllers)
        if has_quorum:
            detail = f"{second_us - first_us} us after {first_us}"
            is_fresh = second_us - first_us < TABLE_LIFE_US - TABLE_AGE_US
            findings.check_rule("P6 tables do not expire", is_fresh, detail, is_timing=True)
    for burst in record.bursts:
        for trip in (trip for trip in burst.trips if trip["operated"]):
            node, detail = record.get_substation(get_breaker(trip)), f"{burst.name}: {trip}"
            if trip["cause"] == "table" and trip["version"] in snapshots_us:
                age_us = burst.start_us - snapshots_us[trip["version"]]
                findings.check_rule("P6 table life", age_us <= TABLE_LIFE_US, detail)
            if trip["cause"] == "default":
                is_flagged = record.was_degraded(node, burst.start_us, trip["time_us"] + SECOND_US)
                findings.check_rule("P6 default only when degraded", is_flagged, detail)
                start_us = burst.start_us - TABLE_LIFE_US
                findings.check_rule(
                    "P6 default only without tables",
                    record.faults.find_partitions(burst.start_us, burst.start_us)
                    or not record.is_connected(node, start_us, burst.start_us),
                    detail,
                    is_timing=True,
                )
        newest_us = max(
            (time_us for time_us in snapshots_us.values() if time_us < burst.start_us), default=0
        )
        if burst.start_us - newest_us > TABLE_LIFE_US + SECOND_US:
            for index in range(len(record.grid["substations"])):
                node = f"substation:{index}"
                if record.faults.is_running(node, newest_us, burst.start_us):
                    is_flagged = record.was_degraded(node, burst.start_us, burst.start_us)
                    detail = f"{burst.name}: {node}"
                    findings.check_rule("P6 flag without tables", is_flagged, detail, None, True)


def check_monitor_only(record: CampaignRecord, findings: Findings) -> None:
    """From the confirmed switch until the next round, no breaker gets a command."""
    for run in record.clients["rasctl"]:
        if run["arguments"][:2] == ["monitor-only", "on"]:
            later_us = (
                r["time_us"] for r in record.clients["round"] if r["time_us"] > run["time_us"]
            )
            end_us = min(later_us, default=math.inf)
            commands = [c for c in record.commands if run["time_us"] < c["time_us"] < end_us]
            findings.check_rule("Monitor-only sends no command", not commands, commands[:1])
    blocked = {
        (trip["event_id"], get_breaker(trip))
        for trip in record.get_history("/trips") + record.get_history("/unit-trips")
        if trip["outcome"] == "blocked"
    }
    for burst in (burst for burst in record.bursts if burst.is_monitor_only):
        event_ids = [event_id for episode in burst.episodes for event_id in episode["event_ids"]]
        for target in list_targets(record, burst):
            findings.check_rule(
                "Monitor-only records each target",
                any((event_id, target.breaker) in blocked for event_id in event_ids),
                f"{burst.name}: {target.breaker}",
                find_deadline_limit(record, burst, target),
                is_timing=True,
            )


SHED_CHECKS = (
    check_monitor_only,
    check_committed_versions,
    check_one_version,
    check_trip_deadlines,
    check_reports,
    check_at_most_once,
    check_amounts,
    check_table_life,
)
