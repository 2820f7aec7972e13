#!/usr/bin/python3
"""Plants one fault at a time in a campaign's record, and requires its rule to fail more often.

Exit status: 0 if every fault that can be planted is found, and otherwise 1.
"""

import argparse
import pickle
import sys
from pathlib import Path

from campaign_record import CampaignRecord, get_breaker, read_files
from check_campaign import check_record
from fault_history import SECOND_US
from incident_checks import list_incident_reports
from shed_checks import find_deadline_limit, is_split, is_target_reachable, list_targets

PLANTED_FAULTS = []


def expect_failures(*rules: str):
    def register_fault(plant):
        PLANTED_FAULTS.append((plant, set(rules)))
        return plant

    return register_fault


def find_table_trip(record: CampaignRecord, kind: str = "feeder") -> dict:
    """A timely opening, in a burst to which no limit applies. StopIteration if there is none."""
    return next(
        trip
        for burst in record.bursts
        for targets in [list_targets(record, burst)]
        if targets
        and not is_split(record, burst)
        and not record.list_jammed_breakers(burst.start_us)
        and all(is_target_reachable(record, target) for target in targets)
        and not any(find_deadline_limit(record, burst, target) for target in targets)
        for trip in burst.trips
        if trip["operated"]
        and trip["cause"] == "table"
        and get_breaker(trip)[0] == kind
        and trip["time_us"] < burst.start_us + 90_000
    )


def find_burst(record: CampaignRecord):
    return record.find_burst(find_table_trip(record)["time_us"])


def list_commands(record: CampaignRecord, trip: dict) -> list[dict]:
    burst = record.find_burst(trip["time_us"])
    return [other for other in burst.trips if get_breaker(other) == get_breaker(trip)]


def find_idle_feeder(record: CampaignRecord, trip: dict) -> int:
    commanded = {other.get("feeder") for other in record.find_burst(trip["time_us"]).trips}
    return next(index for index in range(len(record.grid["feeders"])) if index not in commanded)


def list_reports(record: CampaignRecord) -> list[dict]:
    return [item for event in record.list_stream_events("report") for item in event["data"]]


def find_committed_write(record: CampaignRecord) -> dict:
    return next(write for write in record.requests["PATCH", "/settings"] if write["status"] == 200)


@expect_failures("P1 majority before use")
def keep_two_controllers_stores(record):
    record.files["versions"][:] = [s for s in record.files["versions"] if s["controller"] < 2]


@expect_failures("P1 one content for a version")
def change_digest(record):
    next(e for e in record.list_stream_events("version") if e["data"]["version"])["data"].update(
        digest="other"
    )


@expect_failures("P1 trip is in the entry", "P7 opening is stored once")
def open_feeder_outside_entry(record):
    trip = find_table_trip(record)
    record.files["breakers"].append(trip | {"feeder": find_idle_feeder(record, trip)})


@expect_failures("P1 one version for a burst")
def add_episode_on_another_version(record):
    episode = find_burst(record).episodes[0]
    record.get_history("/episodes").append(episode | {"version": episode["version"] + 1})


@expect_failures("P1 history has the table's entry", "P7 equal histories")
def add_unit_to_stored_entry(record):
    find_burst(record).episodes[0]["entry_units"].append(len(record.grid["generators"]) - 1)


@expect_failures("P2 feeder within 100 ms")
def delay_feeder_trip(record):
    for command in list_commands(record, find_table_trip(record)):
        command["time_us"] += 300_000


@expect_failures("P2 unit within 100 ms", "P3 tripped is true", "P7 stored trip was commanded")
def remove_unit_trip(record):
    for command in list_commands(record, find_table_trip(record, "unit")):
        record.files["actuators"].remove(command)


@expect_failures("P3 first report", "P3 final report")
def omit_target_from_reports(record):
    feeder = find_table_trip(record)["feeder"]
    for event in record.list_stream_events("report"):
        event["data"] = [item for item in event["data"] if item["feeder"] != feeder]


@expect_failures("P3 breaker_failed is true")
def report_open_feeders_as_failed(record):
    for event in record.list_stream_events("report"):
        event["time_us"] += 300_000
    for item in list_reports(record):
        item["status"] = "breaker_failed"


@expect_failures("P4 one opening for an event", "P8 trip has a cause")
def replay_trip(record):
    trip = find_table_trip(record)
    record.files["breakers"].append(trip | {"time_us": trip["time_us"] + 4 * SECOND_US})


@expect_failures("P4 one event for a loss")
def store_loss_twice(record):
    events = record.get_history("/events")
    events.append(next(event for event in events if not event["is_test"]) | {"event_id": "0-999"})


@expect_failures("P5 feeder MW not above")
def triple_shed_load(record):
    for command in record.files["breakers"]:
        command["load_mw"] *= 3


@expect_failures("P5 feeder MW not below", "P5 unit MW not below")
def halve_shed_load_and_generation(record):
    for command in record.commands:
        command["load_mw" if "load_mw" in command else "step_mw"] /= 2


@expect_failures("P5 unit MW not above", "P5 generation cap")
def multiply_tripped_generation(record):
    find_table_trip(record, "unit")
    for command in record.files["actuators"]:
        command["step_mw"] -= record.grid["max_generation_trip_mw"]


@expect_failures("P6 table life", "P10 armed has a live table")
def age_tables(record):
    tables = [event["data"] for event in record.list_stream_events("version")]
    tables += [read["response"]["active_table"] for read in record.list_reads("/status")]
    for table in filter(None, tables):
        table["snapshot_time_us"] -= 10 * SECOND_US


@expect_failures("P6 default only when degraded", "P8 unit: registered, live table, no close")
def trip_unit_on_default(record):
    find_table_trip(record, "unit").update(cause="default", version=0)


@expect_failures("P6 flag without tables")
def remove_degraded_flags(record):
    next(burst for burst in record.bursts if burst.name.startswith("no_quorum"))
    record.files["alarms"].clear()


@expect_failures("P7 acknowledged item survives", "P7 listed trip survives")
def lose_stored_trips(record):
    for trips in record.histories["/trips"].values():
        del trips[::2]


@expect_failures("P7 stored opening is true")
def store_trip_of_closed_breaker(record):
    find_table_trip(record)["operated"] = False


@expect_failures("P8 loss is detected")
def lose_episode(record):
    record.get_history("/episodes").remove(find_burst(record).episodes[0])


@expect_failures("P8 close has a cause")
def close_without_restoration(record):
    trip = find_table_trip(record)
    record.files["breakers"].append(trip | {"command": "close", "time_us": trip["time_us"] + 1})


@expect_failures("P8 exempt breaker stays closed")
def protect_tripped_feeder(record):
    feeder = find_table_trip(record)["feeder"]
    for read in record.list_reads("/settings"):
        read["response"]["settings"]["protected_feeders"].append(feeder)


@expect_failures("P8 secure grid")
def overload_branch(record):
    for outcome in record.files["physics"]:
        outcome["overloads"].append({"branch": 0, "flow_mw": 1e6})


@expect_failures("P9 frequency")
def raise_frequency(record):
    record.files["frequency"][-1]["frequency_hz"] = 1.031 * record.grid["frequency"]["nominal_hz"]


@expect_failures("API read is current")
def serve_old_revision(record):
    reads = record.list_reads("/settings")
    reads[-1]["response"] = reads[0]["response"]


@expect_failures("API revision is the committed one")
def lose_committed_revision(record):
    revision = find_committed_write(record)["response"]["revision"]
    history = record.get_history("/settings/history")
    history[:] = [item for item in history if item["revision"] != revision]


@expect_failures("API write applies once", "rasctl exit status is true")
def apply_writes_twice(record):
    actions = record.get_history("/actions")
    actions += [action | {"command": None} for action in actions]


@expect_failures("API read has acknowledged events")
def omit_events_from_read(record):
    read = next(read for read in reversed(record.list_reads("/events")) if read["response"])
    read["response"] = {"items": [], "next_cursor": None}


@expect_failures("API minority refuses or marks stale")
def remove_stale_marks(record):
    next(burst for burst in record.bursts if burst.name.startswith("no_quorum"))
    for request in record.clients["request"]:
        request["is_stale"] = False


@expect_failures("API stream has no silent gap")
def drop_stream_event(record):
    record.files["clients"].remove(record.list_stream_events("report")[0])


@expect_failures("P10 /zones shows the open breakers", "P10 /units shows the open breakers")
def show_closed_breakers_as_open(record):
    for route, member in (("/zones", "shed_feeders"), ("/units", "tripped")):
        for read in record.list_reads(route):
            read["response"][member].append(0)


@expect_failures("P10 IEC 104 shows the open breakers")
def drop_iec104_off_changes(record):
    for item in record.clients["iec104"]:
        item["points"] = [point for point in item.get("points", ()) if point[1]]


@expect_failures("P10 stopped node is silent")
def show_stopped_node_as_current(record):
    end_us = record.steps[-1]["time_us"]
    record.files["steps"].append(
        {"action": "pause", "nodes": ["substation:0"], "time_us": end_us - 30 * SECOND_US}
    )


@expect_failures("P10 manual shed's result")
def omit_feeder_from_result(record):
    commands = (action["command"] for action in record.get_history("/actions") if action["command"])
    next(c for c in commands if c["kind"] == "manual_shed" and c["operated_feeders"])[
        "operated_feeders"
    ].pop()


@expect_failures("Monitor-only sends no command")
def send_command_while_blocked(record):
    burst = next(burst for burst in record.bursts if burst.is_monitor_only)
    record.files["breakers"].append(find_table_trip(record) | {"time_us": burst.start_us + 30_000})


@expect_failures("Incident has each opening once", "Incident is the same on every controller")
def omit_operations_from_incident(record):
    next(iter(list_incident_reports(record)))[0]["operations"].clear()


@expect_failures("Incident's opening is true", "Incident's close is true")
def shift_operations_of_incident(record):
    operations = next(iter(list_incident_reports(record)))[0]["operations"]
    for operation in operations:
        operation.update(closed_at_us=0, power_mw=2 * operation["power_mw"])


def find_missed_rules(files: dict, plant, rules: set[str], baseline) -> set[str] | None:
    """None if the record lacks what the fault needs."""
    record = CampaignRecord(pickle.loads(pickle.dumps(files)))
    try:
        plant(record)
    except StopIteration:
        return None
    return rules - set(check_record(CampaignRecord(record.files)).count_failures() - baseline)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    files = read_files(parser.parse_args().directory)
    baseline = check_record(CampaignRecord(files)).count_failures()
    exit_status = 0
    for plant, rules in PLANTED_FAULTS:
        missed = find_missed_rules(files, plant, rules, baseline)
        verdict = "not planted" if missed is None else f"MISSED by {missed}" if missed else "found"
        print(f"{plant.__name__}: {verdict}", flush=True)
        exit_status |= bool(missed)
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
