"""Loads the records of a run, and validates each field's name, type and value."""

import json
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

EPOCH_2020_US = 1_577_836_800_000_000
LATENCY_NAMES = ("trip_latency_ms", "event_latency_ms", "event_overhead_ms", "report_latency_ms")


@dataclass(frozen=True)
class Violation:
    """`is_late` marks a correct result that missed its deadline, which a busy host can cause."""

    promise: str
    rule: str
    detail: str
    is_late: bool = False


def is_index(value):
    return type(value) is int and value >= 0


def is_time(value):
    return type(value) is int and value > EPOCH_2020_US


def is_number(value):
    return type(value) in (int, float)


def is_text(value):
    return type(value) is str and value != ""


def is_boolean(value):
    return type(value) is bool


def is_node(value):
    role, _, index = str(value).partition(":")
    return role in ("controller", "detector", "substation") and index.isdigit()


def allow_null(predicate):
    return lambda value: value is None or predicate(value)


def allow_list(predicate):
    return lambda value: type(value) is list and all(map(predicate, value))


def allow_values(*values):
    return lambda value: value in values


FEEDER_FIELDS = {"feeder": is_index, "substation": is_index, "zone": is_index}
EVENT_FIELDS = {"time_us": is_time, "event_id": is_text}
SCHEMAS = {
    "feeders": FEEDER_FIELDS,
    "detections": EVENT_FIELDS | {"contingency": is_index},
    "breakers": FEEDER_FIELDS
    | {
        "time_us": is_time,
        "command": allow_values("trip", "close"),
        "operated": is_boolean,
        "load_mw": is_number,
    },
    "steps": {"time_us": is_time, "action": is_text, "nodes": allow_list(is_node)},
    "paths": {"event_id": is_text, "substation": is_index, "floor_us": allow_null(is_index)},
    "physics": {
        "event_ids": allow_list(is_text),
        "min_frequency_hz": is_number,
        "max_frequency_hz": is_number,
        "max_loading_percent": is_number,
        "max_loading_without_shed_percent": is_number,
        "shed_mw": is_number,
    },
    "frequency": {"time_us": is_time, "frequency_hz": is_number, "max_loading_percent": is_number},
    "acknowledgements": EVENT_FIELDS | {"feeder": allow_null(is_index)},
    "alarms": {"time_us": is_time, "node": is_node, "alarm": is_text, "active": is_boolean},
    "reports": EVENT_FIELDS
    | {
        "controller": is_index,
        "feeder": is_index,
        "status": allow_values("tripped", "unconfirmed", "unreachable", "breaker_failed"),
    },
    "versions": {
        "time_us": is_time,
        "controller": is_index,
        "version": is_index,
        "digest": is_text,
    },
    "episodes": {
        "event_ids": allow_list(is_text),
        "version": is_index,
        "entry_feeders": allow_list(is_index),
        "entry_mw": is_number,
        "prefix_feeders": allow_list(allow_list(is_index)),
        "tripped_feeders": allow_list(is_index),
    },
}
TRIP_SCHEMA = {
    "event_id": allow_null(is_text),  # null for an under-frequency trip
    "version": is_index,
    "cause": allow_values(
        "table", "default", "makeup", "underfrequency", "frequency_loop", "relief"
    ),
}
SUMMARY_SCHEMA = {
    "passed": is_boolean,
    "promises": lambda value: type(value) is dict,
    "telemetry_received_per_s": is_number,
    "process_count": is_index,
} | dict.fromkeys(LATENCY_NAMES, lambda value: type(value) is dict)
PROMISE_SCHEMA = {"checked": is_index, "violated": is_index}


def group_records(records, *fields):
    groups = defaultdict(list)
    for record in records:
        key = tuple(record[field] for field in fields)
        groups[key if len(fields) > 1 else key[0]].append(record)
    return groups


def validate_record(location, record, schema):
    for field, predicate in schema.items():
        if field not in record:
            yield Violation("format", "missing field", f"{location}: {field}")
        elif not predicate(record[field]):
            yield Violation("format", "invalid value", f"{location}: {field} = {record[field]!r}")


def validate_summary(summary):
    yield from validate_record("summary.json", summary, SUMMARY_SCHEMA)
    for name, counts in summary.get("promises", {}).items():
        yield from validate_record(f"summary.json {name}", counts, PROMISE_SCHEMA)
    for name in LATENCY_NAMES:
        latency = summary.get(name, {})
        predicate = is_number if latency.get("count") else allow_null(is_number)
        schema = {"count": is_index} | dict.fromkeys(("p50", "p99", "p999", "max"), predicate)
        yield from validate_record(f"summary.json {name}", latency, schema)


def validate_files(files):
    """`files` is the result of read_files."""
    for name, schema in SCHEMAS.items():
        for line_number, record in enumerate(files[name], 1):
            is_trip = name == "breakers" and record.get("command") == "trip"
            fields = schema | TRIP_SCHEMA if is_trip else schema
            yield from validate_record(f"{name}.jsonl:{line_number}", record, fields)
    yield from validate_summary(files["summary"])


def read_files(directory: Path):
    """Maps each file's stem to its content, and "tables" to the tables by file stem."""
    files = {
        name: list(map(json.loads, (directory / f"{name}.jsonl").read_text().splitlines()))
        for name in SCHEMAS
    }
    for name in ("summary", "run", "grid"):
        files[name] = json.loads((directory / f"{name}.json").read_text())
    files["tables"] = {
        path.stem: json.loads(path.read_text()) for path in directory.glob("tables/[1-9]*.json")
    }
    return files
