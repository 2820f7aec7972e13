"""Measures each event's last trip above its network path, in bursts of losses at rated size.

RAS_BIN_DIRECTORY can name the programs of release 0.3, whose summaries lack the causes of waits.
"""

import argparse
import json
import math
import random
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from campaign_scenarios import Table, make_step
from run_holds import MAX_OVERHEAD_MS, read_records, run_scenario

sys.path.append(str(Path(__file__).resolve().parents[1]))
from process_usage import read_stolen_time_s

BURST_SIZE = 12
BURST_MS = 2000
RESTORE_DELAY_S = 5


@dataclass
class Totals:
    overheads_ms: list[float] = field(default_factory=list)
    late_trip_count: int = 0
    max_table_gap_s: float = 0
    wait_causes: Counter[str] = field(default_factory=Counter)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--burst-count", type=int, default=9, help="in each run")
    parser.add_argument("--cycle-s", type=float, default=20, help="from one burst to the next")
    parser.add_argument("--real", action="store_true", help="on processes, not in virtual time")
    parser.add_argument("--jobs", type=int, default=1, help="parallel runs in virtual time")
    return parser.parse_args()


def make_scenario(arguments: argparse.Namespace, seed: int) -> Table:
    generator = random.Random(seed)
    steps = []
    for burst in range(arguments.burst_count):
        at_s = 1 + burst * arguments.cycle_s + generator.uniform(0, 2)
        offsets_ms = [0, *sorted(generator.sample(range(1, BURST_MS), BURST_SIZE - 1))]
        steps += [
            make_step(at_s, "trip", select="random", count=BURST_SIZE, offsets_ms=offsets_ms),
            make_step(at_s + RESTORE_DELAY_S, "restore"),
        ]
    return {
        "seed": seed,
        "duration_s": math.ceil(steps[-1]["at_s"]),
        "system": {"telemetry_skew": 0.9},
        "step": steps[:-1],
    }


def find_max_table_gap_s(directory: Path, run: Table) -> float:
    """Between the first stores of successive versions, during the scenario."""
    stored_at_us: dict[int, int] = {}
    for record in read_records(directory / "versions.jsonl"):
        if record["version"] > 0 and record["time_us"] <= run["end_time_us"]:
            stored_at_us.setdefault(record["version"], record["time_us"])
    times_us = [*sorted(stored_at_us.values()), run["end_time_us"]]
    gaps_us = [end - start for start, end in pairwise(times_us) if end > run["start_time_us"]]
    return float(max(gaps_us)) / 1e6


def add_run(directory: Path, totals: Totals) -> None:
    """An event's overhead is that of the summary's event_overhead_ms."""
    summary = json.loads((directory / "summary.json").read_text())
    run = json.loads((directory / "run.json").read_text())
    losses = read_records(directory / "detections.jsonl")
    for event in summary["events"]:
        if "latency_ms" not in event:
            continue
        time_us = run["start_time_us"] + 1e6 * event["time_s"]
        _, index = min((abs(loss["time_us"] - time_us), i) for i, loss in enumerate(losses))
        loss = losses[index]
        vote_ms = (loss["vote_time_us"] - loss["time_us"]) / 1000
        overhead_ms = event["latency_ms"] - event["floor_ms"] - vote_ms
        totals.overheads_ms.append(overhead_ms)
        if overhead_ms > MAX_OVERHEAD_MS:
            cause = event.get("wait_cause", "not_recorded")
            totals.wait_causes[cause] += 1
            print(
                f"  {event['event_id']} at {event['time_s']:.3f} s: {overhead_ms:.1f} ms, {cause}"
            )
    for rule, counts in summary["rules"].items():
        if counts["violated"] > 0:
            print(f"  {counts['violated']} violations of {rule}")
    totals.late_trip_count += summary["promises"]["P2"]["violated"]
    totals.max_table_gap_s = max(totals.max_table_gap_s, find_max_table_gap_s(directory, run))


def print_totals(totals: Totals) -> None:
    overheads_ms = sorted(totals.overheads_ms)
    count = len(overheads_ms)
    p50, p90, p99, maximum = (
        overheads_ms[math.ceil(count * percent / 100) - 1] for percent in (50, 90, 99, 100)
    )
    causes = ", ".join(f"{cause} {number}" for cause, number in totals.wait_causes.most_common())
    print(f"{count} events; last trip above its path, in ms:", end=" ")
    print(f"p50 {p50:.2f}, p90 {p90:.2f}, p99 {p99:.2f}, max {maximum:.2f}")
    print(f"{totals.late_trip_count} late trips; longest table gap {totals.max_table_gap_s:.2f} s")
    print(f"{totals.wait_causes.total()} events over {MAX_OVERHEAD_MS} ms: {causes or 'none'}")


def main() -> int:
    arguments = parse_arguments()
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    directories = {seed: arguments.output_directory / f"bursts-{seed}" for seed in seeds}

    def run_seed(seed: int) -> int:
        return int(run_scenario(make_scenario(arguments, seed), directories[seed], arguments.real))

    totals = Totals()
    stolen_time_s = read_stolen_time_s()
    with ThreadPoolExecutor(1 if arguments.real else arguments.jobs) as pool:
        for seed, status in zip(seeds, pool.map(run_seed, seeds), strict=True):
            print(f"seed {seed}: exit status {status}", flush=True)
            add_run(directories[seed], totals)
    print_totals(totals)
    if arguments.real:
        print(f"The hypervisor withheld {read_stolen_time_s() - stolen_time_s:.1f} core-seconds.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
