"""Loads a campaign's record, and indexes it by burst of losses and by breaker."""

import functools
import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from fault_history import SECOND_US, FaultHistory

GROUND_TRUTH = ("steps", "detections", "breakers", "actuators", "physics", "frequency")
NODE_LOGS = ("versions", "alarms")
Breaker = tuple[str, int]  # ("feeder", ID) or ("unit", ID)


def read_lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_files(directory: Path) -> dict:
    files = {name: read_lines(directory / f"{name}.jsonl") for name in GROUND_TRUTH + NODE_LOGS}
    files["grid"] = json.loads((directory / "grid.json").read_text())
    paths = sorted(directory.glob("clients/*.jsonl"))
    files["clients"] = [record for path in paths for record in read_lines(path)]
    return files


def sort_by_time(records) -> list[dict]:
    return sorted(records, key=lambda record: record["time_us"])


def get_breaker(item: dict) -> Breaker:
    if item.get("feeder") is not None:
        return "feeder", item["feeder"]
    return "unit", item["actuator"] if "actuator" in item else item["unit"]


def get_contingency(event_id: str) -> int:
    return int(event_id.split("-")[0])


def get_step_mw(command: dict) -> float:
    return command["load_mw"] if "load_mw" in command else -command["step_mw"]


@dataclass
class Burst:
    """The losses of one trip step, and what followed them until the next such step."""

    name: str
    start_us: int
    end_us: float
    is_monitor_only: bool = False
    losses: list[dict] = field(default_factory=list)
    trips: list[dict] = field(default_factory=list)
    episodes: list[dict] = field(default_factory=list)

    def find_loss(self, event_id: str) -> dict | None:
        contingency = get_contingency(event_id)
        return next((loss for loss in self.losses if loss["contingency"] == contingency), None)


class CampaignRecord:
    def __init__(self, files: dict) -> None:
        self.files = files
        self.grid = files["grid"]
        self.clients = defaultdict(list)
        for record in sort_by_time(files["clients"]):
            self.clients[record["kind"]].append(record)
        if not self.clients["end"]:
            raise ValueError("the record has no end: record_campaign.py did not finish")
        self.controllers = [
            f"controller:{index}" for index in range(self.clients["end"][0]["controller_count"])
        ]
        self.requests = defaultdict(list)
        for request in self.clients["request"]:
            self.requests[request["method"], request["route"]].append(request)
        self.histories = defaultdict(dict)
        for record in self.clients["history"]:
            self.histories[record["route"]][record["controller"]] = record["items"]
        self.steps = sort_by_time(files["steps"])
        self.faults = FaultHistory(self.steps)
        commands = sort_by_time(files["breakers"] + files["actuators"])
        # A functional test's command counts only if it has moved a breaker.
        self.commands = [c for c in commands if c["operated"] or not c.get("test")]
        self.trips = [command for command in self.commands if command["command"] == "trip"]
        self.commands_by_breaker = defaultdict(list)
        for command in self.commands:
            self.commands_by_breaker[get_breaker(command)].append(command)
        self.openings = self.list_openings()
        self.degraded_changes = defaultdict(list)
        for alarm in sort_by_time(files["alarms"]):
            if alarm["alarm"] == "degraded":
                self.degraded_changes[alarm["node"]].append(alarm)
        self.bursts = self.list_bursts()

    def get_history(self, route: str) -> list[dict]:
        return self.histories[route][0]

    def list_reads(self, route: str) -> list[dict]:
        """The successful reads that claim to be current."""
        reads = self.requests["GET", route]
        return [read for read in reads if read["status"] == 200 and not read["is_stale"]]

    def list_stream_events(self, event: str) -> list[dict]:
        return [record for record in self.clients["stream"] if record["event"] == event]

    def get_substation(self, breaker: Breaker) -> str:
        element = self.grid["feeders" if breaker[0] == "feeder" else "generators"][breaker[1]]
        return f"substation:{self.grid['buses'][element['bus']]['substation']}"

    def list_openings(self) -> dict[Breaker, list[tuple]]:
        """(command time, closing time, trip command) of each opening of each breaker."""
        openings = defaultdict(list)
        for breaker, commands in self.commands_by_breaker.items():
            actions = ("close_by_hand",) if breaker[0] == "feeder" else ("close_by_hand", "restore")
            closes_us = [step["time_us"] for step in self.steps if step["action"] in actions]
            closes_us += [
                c["time_us"] for c in commands if c["command"] == "close" and c["operated"]
            ]
            for command in commands:
                if command["command"] == "trip" and command["operated"]:
                    later_us = (time_us for time_us in closes_us if time_us > command["time_us"])
                    closing_us = min(later_us, default=math.inf)
                    openings[breaker].append((command["time_us"], closing_us, command))
        return openings

    def was_open(self, breaker: Breaker, start_us: int, end_us: int) -> bool:
        """At some time in the interval."""
        openings = self.openings.get(breaker, ())
        return any(first <= end_us and start_us <= last for first, last, _ in openings)

    def list_open_breakers(self, kind: str, start_us: int, end_us: int) -> set[int]:
        """Those that were open throughout the interval."""
        return {
            breaker[1]
            for breaker, openings in self.openings.items()
            if breaker[0] == kind
            and any(first <= start_us and end_us <= last for first, last, _ in openings)
        }

    def was_degraded(self, node: str, start_us: int, end_us: int) -> bool:
        """By the node's own log, at some time in the interval."""
        changes = self.degraded_changes[node]
        earlier = [change for change in changes if change["time_us"] < start_us]
        during = [change for change in changes if start_us <= change["time_us"] <= end_us]
        return any(change["active"] for change in earlier[-1:] + during)

    def list_jammed_breakers(self, time_us: int) -> set[Breaker]:
        steps = [s for s in self.steps if s["action"] == "jam_breakers" and s["time_us"] < time_us]
        return {
            (kind, index)
            for step in steps[-1:]
            for kind in ("feeder", "unit")
            for index in step.get(f"{kind}s", ())
        }

    def is_reachable(self, loss: dict, node: str, duration_us: int) -> bool:
        """Whether a running detector of the loss had a path to the running node."""
        return any(
            self.faults.has_path(
                f"detector:{2 * site + side}", node, loss["time_us"], loss["time_us"] + duration_us
            )
            for site in loss["detector_sites"]
            for side in (0, 1)
        )

    def is_connected(self, node: str, start_us: int, end_us: int) -> bool:
        """Whether the node and a majority of the controllers heard each other throughout."""
        count = sum(
            controller == node
            or (
                self.faults.has_path(node, controller, start_us, end_us)
                and self.faults.has_path(controller, node, start_us, end_us)
            )
            for controller in self.controllers
        )
        return 2 * count > len(self.controllers)

    def list_bursts(self) -> list[Burst]:
        starts_us = [step["time_us"] for step in self.steps if step["action"] == "trip"]
        bursts = []
        for start_us, end_us in zip(starts_us, [*starts_us[1:], math.inf], strict=True):
            name = [r["name"] for r in self.clients["round"] if r["time_us"] < start_us][-1]
            burst = Burst(name, start_us, end_us, is_monitor_only=name == "monitor_only")
            burst.losses = sort_by_time(
                loss for loss in self.files["detections"] if start_us <= loss["time_us"] < end_us
            )
            burst.name += " " + ",".join(loss["event_id"] for loss in burst.losses)
            burst.trips = [
                trip
                for trip in self.trips
                if start_us <= trip["time_us"] < end_us and trip["cause"] != "manual"
            ]
            burst.episodes = [
                episode
                for episode in reversed(self.get_history("/episodes"))
                if start_us <= episode["own_event_times_us"][0] + SECOND_US // 10 < end_us
            ]
            bursts.append(burst)
        return bursts

    def find_burst(self, time_us: int) -> Burst | None:
        return next((b for b in self.bursts if b.start_us <= time_us < b.end_us), None)

    def list_what_ifs(self, episode: dict) -> list[dict]:
        """The answers of /entry on the episode's version, for each prefix of its losses."""
        pairs = zip(episode["event_ids"], episode["event_commanded_by"], strict=True)
        event_ids = [event_id for event_id, cause in pairs if not cause]
        reads = {
            len(read["event_ids"]): read
            for read in self.list_reads("/entry")
            if read.get("event_ids")
            and read["event_ids"] == event_ids[: len(read["event_ids"])]
            and read["response"]["version"] == episode["version"]
        }
        return [reads[count] for count in sorted(reads)] if len(event_ids) in reads else []

    @functools.cache  # noqa: B019
    def describe_stalls(self, start_us: int, end_us: int) -> str:
        longest_ms = {False: 0, True: 0}
        for stall in self.clients["stall"]:
            if stall["time_us"] - stall["duration_us"] <= end_us and start_us <= stall["time_us"]:
                key = stall["is_realtime"]
                longest_ms[key] = max(longest_ms[key], stall["duration_us"] // 1000)
        return (
            f"longest stall {longest_ms[True]} ms at real-time priority, else {longest_ms[False]}"
        )
