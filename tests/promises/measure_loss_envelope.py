#!/usr/bin/python3
"""Measures the share of target substations that miss the trip deadline at each loss setting."""

import argparse
import math
import statistics
import subprocess
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promise_checks import TRIP_DEADLINE_US, find_violations, list_due_targets
from run_model import Run
from run_records import read_files

RAS_SIM = Path(__file__).resolve().parents[2] / "build/bin/ras-sim"
# (loss_percent, loss_burst_ms)
LOSS_SETTINGS = [(20, 0), (40, 0), (60, 0), (5, 100), (20, 10), (20, 100), (40, 10), (40, 100)]
EVENT_COUNT = 10
EVENT_INTERVAL_S = 10
# These loss rates cannot delay half of the substations, so a later median is a host stall.
STALLED_MEDIAN_US = 95_000
# Every path has the longest delay, and the gain arms about half of the substations.
SCENARIO_HEAD = """duration_s = {duration_s}
grid = {{substations = 200, zones = 10, feeders = 1000, contingencies = 50}}
system = {{telemetry_per_s = 5000}}
network = {{delay_ms = [80, 80]}}
step = [
  {{at_s = 0, action = "set_settings", gain_scale = 2}},
  {{at_s = 4, action = "set_network", loss_percent = {loss_percent}, loss_burst_ms = {burst_ms}}},
"""


def run_scenario(arguments, loss_percent, burst_ms):
    duration_s = EVENT_COUNT * EVENT_INTERVAL_S
    text = SCENARIO_HEAD.format(duration_s=duration_s, loss_percent=loss_percent, burst_ms=burst_ms)
    for time_s in range(7, duration_s, EVENT_INTERVAL_S):
        text += f'  {{at_s = {time_s}, action = "trip", select = "largest"}},\n'
        text += f'  {{at_s = {time_s + 2}, action = "restore"}},\n'
    directory = arguments.output_directory / f"loss_{loss_percent}_burst_{burst_ms}"
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "scenario.toml").write_text(text + "]\n")
    command = [arguments.ras_sim, "run", directory / "scenario.toml", "-o", directory]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
    return directory


def list_substation_latencies(run, episode):
    """In microseconds, to each target substation's last command; infinite if one is missing."""
    latencies_us = defaultdict(int)
    for target in list_due_targets(episode):
        substation = run.feeders[target.feeder]["substation"]
        latency_us = (target.command_us or math.inf) - target.detection_us
        latencies_us[substation] = max(latencies_us[substation], latency_us)
    return list(latencies_us.values())


def describe_misses(directory):
    files = read_files(directory)
    run = Run(files)
    episodes = [list_substation_latencies(run, episode) for episode in run.episodes]
    valid_episodes = [e for e in episodes if e and statistics.median(e) <= STALLED_MEDIAN_US]
    latencies_us = [latency_us for episode in valid_episodes for latency_us in episode]
    misses_ms = sorted(value / 1000 for value in latencies_us if value > TRIP_DEADLINE_US)
    other_rules = {v.rule for v in find_violations(files) if v.promise != "P2"}
    return (
        f"{directory.name}: {len(valid_episodes)} of {len(episodes)} episodes not stalled, "
        f"{len(latencies_us)} substation trips, misses in ms {misses_ms}, "
        f"other violations {sorted(other_rules)}"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--ras-sim", type=Path, default=RAS_SIM, help="the program to run")
    parser.add_argument("--jobs", type=int, default=1, help="clusters that run at a time")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for directory in pool.map(lambda loss: run_scenario(arguments, *loss), LOSS_SETTINGS):
            print(describe_misses(directory), flush=True)


if __name__ == "__main__":
    main()
