"""Indexes the valid records of a run: episodes, their targets, and the faults in force."""

import copy
import math
import sys
from dataclasses import dataclass
from pathlib import Path

from run_records import group_records

sys.path.append(str(Path(__file__).resolve().parents[1] / "oracle"))
from entry_rule import Table  # noqa: E402

MILLISECOND_US = 1000
SECOND_US = 1_000_000
TRIP_DEADLINE_US = 100 * MILLISECOND_US
REPORT_DEADLINE_US = 150 * MILLISECOND_US
FINAL_REPORT_DEADLINE_US = SECOND_US
MAX_RELAY_DELAY_US = 10 * MILLISECOND_US
OVERLAP_US = 200 * MILLISECOND_US
TABLE_PERIOD_US = 2 * SECOND_US
TABLE_LIFE_US = 10 * SECOND_US


@dataclass(frozen=True)
class Target:
    """A feeder, with the event whose prefix is the first to select it."""

    feeder: int
    event_id: str
    detection_us: int
    floor_us: int | None  # None if any event of the prefix had no path
    is_open_already: bool
    command_us: int | None  # of the first trip command since the episode began


class Episode:
    def __init__(self, run, record):
        self.record = record
        self.event_ids = record["event_ids"]
        self.name = "episode " + ",".join(self.event_ids)
        self.version = record["version"]
        self.times_us = [run.detections[event_id]["time_us"] for event_id in self.event_ids]
        self.contingencies = [run.detections[e]["contingency"] for e in self.event_ids]
        # The first events can be carried: the episode before has shed for them.
        self.carried_count = record.get("carried_event_count", 0)
        self.own_event_ids = self.event_ids[self.carried_count :]
        self.commands = [trip for trip in run.trips if trip["event_id"] in self.own_event_ids]
        self.operations = [trip for trip in self.commands if trip["operated"]]
        carried_ids = self.event_ids[: self.carried_count]
        self.carried_shed_mw = sum(
            t["load_mw"] for t in run.trips if t["operated"] and t["event_id"] in carried_ids
        )
        self.targets = list(self.find_targets(run))
        self.table = run.tables.get(str(self.version))

    def compute_entry(self, event_count, table=None):
        names = ("powers", "remaining", "witness", "manual_shed")
        columns = [self.record.get(f"event_{name}_kw", [])[:event_count] for name in names]
        entry = (table or self.table).compute_entry(self.contingencies[:event_count], *columns)
        return set(entry.tolist())

    def sum_load_mw(self, feeders):
        return sum(self.table.details["feeder_kw"][feeder] for feeder in feeders) / 1000

    def compute_own_mw(self):
        """What the own events add to the entry, less any surplus of the carried ones."""
        carried = self.compute_entry(self.carried_count)
        added_mw = self.sum_load_mw(set(self.record["entry_feeders"]) - carried)
        return min(added_mw, self.record["entry_mw"] - self.carried_shed_mw)

    def compute_withheld_mw(self):
        """The relief that the storm budget leaves to a later make-up."""
        unlimited_table = copy.copy(self.table)
        unlimited_table.storm = None
        entry = self.compute_entry(len(self.event_ids), unlimited_table)
        return self.sum_load_mw(entry - set(self.record["entry_feeders"]))

    def find_targets(self, run):
        # The entries that carried events had on their own version are not opened again.
        selected = {
            feeder
            for other in run.files["episodes"]
            if set(other["event_ids"][other.get("carried_event_count", 0) :])
            & set(self.event_ids[: self.carried_count])
            for feeder in other["entry_feeders"]
        }
        # Of the feeders that this version prefers for the carried events, only the load is due.
        carried = set().union(*self.record["prefix_feeders"][: self.carried_count])
        prefixes = self.record["prefix_feeders"][self.carried_count : len(self.event_ids)]
        for index, feeders in enumerate(prefixes, self.carried_count):
            prefix = self.event_ids[: index + 1]
            commanded = {
                t["feeder"]
                for t in self.commands
                if t["cause"] == "table" and t["event_id"] in prefix
            }
            due = set(feeders) - (carried - commanded)
            for feeder in sorted(due - selected):
                substation = run.feeders[feeder]["substation"]
                floors_us = [run.floors_us.get((event_id, substation)) for event_id in prefix]
                commands_us = [
                    command["time_us"]
                    for command in run.commands[feeder]
                    if command["command"] == "trip" and command["event_id"] in self.event_ids
                ]
                yield Target(
                    feeder,
                    prefix[-1],
                    self.times_us[index],
                    None if None in floors_us else floors_us[-1],
                    run.is_open(feeder, self.times_us[index]),
                    min(commands_us, default=None),
                )
            selected.update(due)


class Run:
    def __init__(self, files):
        def sort_by_time(name):
            return sorted(files[name], key=lambda record: record["time_us"])

        self.files = files
        self.controller_count = files["run"]["controllers"]
        self.feeders = {record["feeder"]: record for record in files["feeders"]}
        self.detections = {record["event_id"]: record for record in sort_by_time("detections")}
        self.floors_us = {(r["event_id"], r["substation"]): r["floor_us"] for r in files["paths"]}
        self.steps = sort_by_time("steps")
        self.alarms = sort_by_time("alarms")
        self.reports = group_records(sort_by_time("reports"), "controller", "feeder")
        commands = [self.attribute_command(record) for record in sort_by_time("breakers")]
        self.commands = group_records(commands, "feeder")
        self.trips = [record for record in commands if record["command"] == "trip"]
        self.tables = {name: Table(document) for name, document in files["tables"].items()}
        self.episodes = [
            Episode(self, record)
            for record in files["episodes"]
            if set(record["event_ids"]) <= set(self.detections)
        ]

    def attribute_command(self, command):
        """A loop's trip names no event, and is judged as a make-up of its version's latest one."""
        if command.get("cause") not in ("makeup", "relief") or command["event_id"] is not None:
            return command
        event_ids = [
            event_id
            for episode in self.files["episodes"]
            if episode["version"] == command["version"]
            for event_id in episode["event_ids"][episode.get("carried_event_count", 0) :]
            if self.detections.get(event_id, command)["time_us"] < command["time_us"]
        ]
        return command | {"cause": "makeup", "event_id": event_ids[-1]} if event_ids else command

    def is_open(self, feeder, time_us):
        operations = [c for c in self.commands[feeder] if c["operated"] and c["time_us"] <= time_us]
        return (
            bool(operations)
            and operations[-1]["command"] == "trip"
            and not any(
                step["action"] == "close_by_hand"
                and operations[-1]["time_us"] < step["time_us"] <= time_us
                for step in self.steps
            )
        )

    def find_faults(self, start_actions, end_actions, start_us, end_us, node=None):
        """The steps with one of start_actions that were in force at some time in the interval."""
        steps = [s for s in self.steps if node in (None, *s["nodes"]) or s["action"] == "heal"]
        faults = []
        for index, step in enumerate(steps):
            if step["action"] in start_actions and step["time_us"] <= end_us:
                ends_us = (s["time_us"] for s in steps[index:] if s["action"] in end_actions)
                if next(ends_us, math.inf) >= start_us:
                    faults.append(step)
        return faults

    def find_partitions(self, start_us, end_us):
        return self.find_faults({"partition"}, {"heal"}, start_us, end_us)

    def is_stopped(self, node, start_us, end_us):
        """A process gets 500 ms to start."""
        started_us = start_us - 500 * MILLISECOND_US
        return bool(
            self.find_faults({"pause"}, {"resume", "restart"}, start_us, end_us, node)
            or self.find_faults(
                {"kill", "power_loss", "restart"}, {"restart"}, started_us, end_us, node
            )
        )

    def is_cut_off(self, node, source_role, start_us, end_us):
        """Whether a partition dropped packets to node from any node of source_role."""
        for step in self.find_partitions(start_us, end_us):
            directions = [(step["nodes"], step["from"])]
            if not step.get("one_way"):
                directions.append((step["from"], step["nodes"]))
            if len(step.get("planes", "AB")) == 2 and any(
                node in receivers and any(sender.startswith(source_role) for sender in senders)
                for senders, receivers in directions
            ):
                return True
        return False

    def has_clock_fault(self, time_us):
        return any(s["action"] == "skew_clock" and s["time_us"] < time_us for s in self.steps)

    def find_alarmed_nodes(self, name, start_us, end_us):
        """The nodes at which the alarm was active at some time in the interval."""
        nodes = set()
        for record in self.alarms:
            if record["alarm"] != name or record["time_us"] > end_us:
                continue
            if record["active"]:
                nodes.add(record["node"])
            elif record["time_us"] < start_us:
                nodes.discard(record["node"])
        return nodes
