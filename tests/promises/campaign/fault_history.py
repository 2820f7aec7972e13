"""Which nodes ran, and which could reach each other, according to the executed steps."""

import math
from collections import defaultdict
from dataclasses import dataclass

SECOND_US = 1_000_000
# A step on hundreds of nodes is not instantaneous.
STEP_MARGIN_US = 300_000
# A process loads its files, and then needs a round trip for the time.
START_MARGIN_US = 2 * SECOND_US


@dataclass
class Partition:
    start_us: int
    senders: set[str]
    receivers: set[str]
    planes: list[str]
    end_us: float = math.inf


class FaultHistory:
    def __init__(self, steps: list[dict]) -> None:
        self.steps = steps
        self.outages: dict[str, list[list]] = defaultdict(list)  # [start_us, end_us, action]
        self.partitions: list[Partition] = []
        for step in steps:
            self.apply_step(step, step["action"], step["time_us"])

    def apply_step(self, step: dict, action: str, time_us: int) -> None:
        if action == "partition":
            sides = (set(step["nodes"]), set(step["from"]))
            for senders, receivers in (sides, sides[::-1])[: 1 if step.get("one_way") else 2]:
                planes = step.get("planes", ["A", "B"])
                self.partitions.append(Partition(time_us, senders, receivers, planes))
        elif action == "heal":
            for partition in self.partitions:
                partition.end_us = min(partition.end_us, time_us)
        for node in step["nodes"]:
            outages = self.outages[node]
            if action in ("kill", "power_loss", "pause", "restart"):
                outages.append([time_us, math.inf, action])
            for outage in outages:
                if action == "restart" or (action, outage[2]) == ("resume", "pause"):
                    outage[1] = min(outage[1], time_us)

    def is_running(self, node: str, start_us: int, end_us: int) -> bool:
        """Whether the node certainly ran throughout the interval."""
        return not any(
            first_us - STEP_MARGIN_US <= end_us
            and start_us <= last_us + (STEP_MARGIN_US if action == "pause" else START_MARGIN_US)
            for first_us, last_us, action in self.outages[node]
        )

    def is_stopped(self, node: str, start_us: int, end_us: int) -> bool:
        """Whether the node was certainly down or paused throughout the interval."""
        return any(
            first_us + STEP_MARGIN_US <= start_us and end_us <= last_us - STEP_MARGIN_US
            for first_us, last_us, _ in self.outages[node]
        )

    def find_partitions(self, start_us: int, end_us: int) -> list[Partition]:
        return [
            partition
            for partition in self.partitions
            if partition.start_us - STEP_MARGIN_US <= end_us
            and start_us <= partition.end_us + STEP_MARGIN_US
        ]

    def has_path(self, sender: str, receiver: str, start_us: int, end_us: int) -> bool:
        """Whether both certainly ran, and a plane joined them, throughout the interval."""
        cut_planes = {
            plane
            for partition in self.find_partitions(start_us, end_us)
            if sender in partition.senders and receiver in partition.receivers
            for plane in partition.planes
        }
        return len(cut_planes) < 2 and all(
            self.is_running(node, start_us, end_us) for node in (sender, receiver)
        )

    def is_separated(self, sender: str, receiver: str, start_us: int, end_us: int) -> bool:
        """Whether certainly no packet passed during the interval."""
        return any(self.is_stopped(node, start_us, end_us) for node in (sender, receiver)) or any(
            sender in partition.senders
            and receiver in partition.receivers
            and len(partition.planes) == 2
            and partition.start_us + STEP_MARGIN_US <= start_us
            and end_us <= partition.end_us - STEP_MARGIN_US
            for partition in self.partitions
        )
