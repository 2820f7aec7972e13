#!/usr/bin/python3
"""Measures the time from the loss of the leader until a version computed after it is active."""

import argparse
import json
import random
import statistics
import subprocess
import sys
from pathlib import Path
from typing import Any

RAS_SIM = Path(__file__).resolve().parents[2] / "build/bin/ras-sim"
LIMIT_S = 5
FAULT_INTERVAL_S = 8
TABLE_PERIOD_S = 2
NETWORKS = {"default": "{}", "slow": "{delay_ms = [80, 80], loss_percent = 20}"}
SCENARIO_HEAD = """duration_s = {duration_s}
grid = {{substations = 24, zones = 4, feeders = 120, contingencies = 10}}
system = {{telemetry_per_s = 600}}
network = {network}
step = [
"""
# Each fault's action, and the action that ends it.
FAULTS = [("kill", "restart"), ("pause", "resume"), ("power_loss", "restart")]


def format_scenario(network: str, fault_count: int, seed: int) -> str:
    generator = random.Random(seed)
    text = SCENARIO_HEAD.format(duration_s=(fault_count + 1) * FAULT_INTERVAL_S, network=network)
    for index in range(fault_count):
        action, remedy = FAULTS[index % len(FAULTS)]
        time_s = index * FAULT_INTERVAL_S + generator.uniform(0, TABLE_PERIOD_S)
        text += f'  {{at_s = {time_s:.3f}, action = "{action}", nodes = "leader"}},\n'
        text += f'  {{at_s = {time_s + 4:.3f}, action = "{remedy}", nodes = "down"}},\n'
    return text + "]\n"


def read_records(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def list_failover_times_s(directory: Path) -> list[float]:
    """For each fault, until a version is active that no controller had stored before it."""
    log = read_records(directory / "log.jsonl")
    versions = read_records(directory / "versions.jsonl")
    pushes = [line for line in log if line.get("event") == "version_pushed"]
    times_s = []
    for step in read_records(directory / "steps.jsonl"):
        if step["action"] not in dict(FAULTS):
            continue
        lost_us = step["time_us"]
        old_version = max(line["version"] for line in versions if line["time_us"] <= lost_us)
        active_us = min(
            (
                max(push["time_us"], push["activation_time_us"])
                for push in pushes
                if push["version"] > old_version and push["node"] not in step["nodes"]
            ),
            default=float("inf"),
        )
        times_s.append((active_us - lost_us) / 1e6)
    return times_s


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed-count", type=int, default=8)
    parser.add_argument("--fault-count", type=int, default=9, help="in each run")
    parser.add_argument("--ras-sim", type=Path, default=RAS_SIM)
    arguments = parser.parse_args()
    has_passed = True
    for name, network in NETWORKS.items():
        times_s = []
        for seed in range(1, arguments.seed_count + 1):
            directory = arguments.output_directory / f"{name}_{seed}"
            directory.mkdir(parents=True, exist_ok=True)
            scenario = directory / "scenario.toml"
            scenario.write_text(format_scenario(network, arguments.fault_count, seed))
            command = [arguments.ras_sim, "run", scenario, "-o", directory, "--seed", str(seed)]
            status = subprocess.run(command, stdout=subprocess.DEVNULL, check=False).returncode
            if status != 0:
                print(f"{directory}: exit status {status}", flush=True)
            times_s += list_failover_times_s(directory)
            has_passed &= status == 0 and max(times_s) <= LIMIT_S
        print(
            f"{name} network: {len(times_s)} faults, median {statistics.median(times_s):.2f} s, "
            f"maximum {max(times_s):.2f} s",
            flush=True,
        )
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
