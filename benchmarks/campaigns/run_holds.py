"""Measures how long events at random times wait for a hold, at rated size.

It reads only the test bed's own records, so RAS_BIN_DIRECTORY can name any release's programs.
"""

import argparse
import json
import math
import random
import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from campaign_scenarios import BIN_DIRECTORY, Table, format_scenario, make_step

# A trip that is this much later than its fastest path counts as having waited.
MAX_OVERHEAD_MS = 5
# Detectors are silent for this long before the first event, so that every table has expired.
SILENCE_LEAD_S = 16
# A snapshot that is taken this long after a switching has its telemetry.
TELEMETRY_DELAY_US = 100_000


@dataclass
class Totals:
    overheads_ms: list[float] = field(default_factory=list)
    tripped_mw: float = 0
    waiting_mw: float = 0
    # For each event that waited: its overhead, and its time less the nearest activation.
    slow_events_ms: list[tuple[int, int]] = field(default_factory=list)
    # By action: the time from the step until a table that follows it is active.
    change_times_ms: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("condition", choices=["healthy", "dead_leader", "silent_site"])
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--cycle-count", type=int, default=10, help="in each run")
    parser.add_argument("--burst-size", type=int, default=3, help="events in each cycle")
    parser.add_argument("--burst-s", type=float, default=3, help="they are spread over this time")
    parser.add_argument("--cycle-s", type=float, default=12)
    parser.add_argument("--settings", action="store_true", help="change one in each cycle")
    parser.add_argument("--real", action="store_true", help="on processes, not in virtual time")
    return parser.parse_args()


def make_scenario(arguments: argparse.Namespace, seed: int) -> Table:
    generator = random.Random(seed)
    steps = []
    start_s = 1.0
    if arguments.condition == "silent_site":
        steps.append(make_step(0, "kill", nodes=["detector:0", "detector:1"]))
        start_s = SILENCE_LEAD_S
    for cycle in range(arguments.cycle_count):
        at_s = start_s + generator.uniform(0, 2)
        offsets_ms = sorted(
            generator.sample(range(int(1000 * arguments.burst_s)), arguments.burst_size)
        )
        end_s = at_s + arguments.burst_s + 1
        if arguments.condition == "dead_leader":
            steps.append(make_step(at_s, "kill", nodes="leader"))
            steps.append(make_step(end_s, "restart", nodes="down"))
        steps += [
            make_step(at_s, "trip", select="random", count=len(offsets_ms), offsets_ms=offsets_ms),
            make_step(end_s, "close_by_hand"),
        ]
        if arguments.settings:
            steps.append(make_step(end_s + 3, "set_settings", protected_feeders=[cycle]))
        start_s += arguments.cycle_s
    duration_s = math.ceil(max(start_s, *(step["at_s"] for step in steps)))
    return {"seed": seed, "duration_s": duration_s, "step": steps}


def run_scenario(scenario: Table, directory: Path, is_real: bool) -> int:
    """Returns the exit status of the run."""
    directory.mkdir(parents=True, exist_ok=True)
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(format_scenario(scenario))
    program = [BIN_DIRECTORY / "ras-sim", "run"] if is_real else [BIN_DIRECTORY / "ras-simulate"]
    with (directory / "output.txt").open("w") as output:
        return subprocess.call(
            [*program, scenario_path, "-o", directory], stdout=output, stderr=output
        )


def read_records(path: Path) -> list[Table]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_pushes(directory: Path) -> list[Table]:
    """Empty for a run in virtual time."""
    lines = read_records(directory / "log.jsonl")
    return [line for line in lines if line.get("event") == "version_pushed"]


def add_run(directory: Path, totals: Totals) -> None:
    """An event's overhead is its last trip's latency, less the delay to its farthest target."""
    floors_us = {
        (path["event_id"], path["substation"]): path["floor_us"]
        for path in read_records(directory / "paths.jsonl")
    }
    losses = read_records(directory / "detections.jsonl")
    trips: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
    for command in read_records(directory / "breakers.jsonl"):
        if not command["operated"] or command.get("cause") != "table":
            continue
        arrivals = [
            (loss["vote_time_us"], floor_us)
            for loss in losses
            if (floor_us := floors_us.get((loss["event_id"], command["substation"]))) is not None
            and loss["event_id"] == command["event_id"]
            and loss["time_us"] <= command["time_us"]
        ]
        if arrivals:
            voted_at_us, floor_us = max(arrivals)
            latency_us = command["time_us"] - voted_at_us
            trips[voted_at_us].append((latency_us, floor_us))
            totals.tripped_mw += command["load_mw"]
            if latency_us - floor_us > 1000 * MAX_OVERHEAD_MS:
                totals.waiting_mw += command["load_mw"]
    activations_us = [push["activation_time_us"] for push in read_pushes(directory)]
    for voted_at_us, event_trips in trips.items():
        latencies_us, event_floors_us = zip(*event_trips, strict=True)
        totals.overheads_ms.append((max(latencies_us) - max(event_floors_us)) / 1000)
        if totals.overheads_ms[-1] > MAX_OVERHEAD_MS and activations_us:
            offset_us = min((voted_at_us - time_us for time_us in activations_us), key=abs)
            totals.slow_events_ms.append((round(totals.overheads_ms[-1]), offset_us // 1000))


def add_changes(directory: Path, totals: Totals) -> None:
    """A setting's time runs from the request, and so includes its commit."""
    pushes = [push for push in read_pushes(directory) if "snapshot_time_us" in push]
    for step in read_records(directory / "steps.jsonl"):
        earlier = [push for push in pushes if push["snapshot_time_us"] <= step["time_us"]]
        later = []
        if step["action"] == "close_by_hand":
            seen_at_us = step["time_us"] + TELEMETRY_DELAY_US
            later = [push for push in pushes if push["snapshot_time_us"] >= seen_at_us]
        elif step["action"] == "set_settings" and earlier:
            revision = earlier[-1]["settings_revision"]
            later = [push for push in pushes if push["settings_revision"] > revision]
        if later:
            time_us = later[0]["activation_time_us"] - step["time_us"]
            totals.change_times_ms[step["action"]].append(time_us // 1000)


def print_totals(totals: Totals) -> None:
    overheads_ms = sorted(totals.overheads_ms)
    count = len(overheads_ms)
    percentiles = ", ".join(
        f"p{percent} {overheads_ms[math.ceil(count * percent / 100) - 1]:.1f}"
        for percent in (50, 90, 99, 100)
    )
    slow_count = sum(overhead_ms > MAX_OVERHEAD_MS for overhead_ms in overheads_ms)
    print(f"{count} events; overhead in ms: {percentiles}; {slow_count} over {MAX_OVERHEAD_MS} ms")
    print(f"{totals.waiting_mw / totals.tripped_mw:.2%} of {totals.tripped_mw:.0f} MW waited")
    if totals.slow_events_ms:
        print("Overhead, and time since the nearest activation, in ms:", *totals.slow_events_ms)
    for action, times_ms in totals.change_times_ms.items():
        print(f"From {action} until a table follows it, in ms:", *sorted(times_ms))


def main() -> int:
    arguments = parse_arguments()
    totals = Totals()
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        directory = arguments.output_directory / f"{arguments.condition}-{seed}"
        status = run_scenario(make_scenario(arguments, seed), directory, arguments.real)
        print(f"seed {seed}: exit status {status}", flush=True)
        add_run(directory, totals)
        add_changes(directory, totals)
    print_totals(totals)
    return 0


if __name__ == "__main__":
    sys.exit(main())
