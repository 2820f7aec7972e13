"""Shows where a run's time goes: when each phase ends on the nodes, and what each role does.

Usage: python3 -m benchmarks.time_breakdown OUTPUT_DIRECTORY [-- COMMAND...]

COMMAND is a `ras-sim run` or `ras-sim host` that writes to OUTPUT_DIRECTORY. Without it, only the
records of a finished run, or of `ras-sim merge`, are read.
"""

import json
import os
import statistics
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from itertools import pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any

from benchmarks.process_usage import (
    read_parent_id,
    read_role,
    read_stolen_time_s,
)

SAMPLE_DURATION_S = 20
# A table that ends this soon after a step of the scenario is not steady.
TRANSIENT_DURATION_US = 10_000_000
TICK_S = 1 / os.sysconf("SC_CLK_TCK")
# Indices into /proc/PID/stat, after the command's name.
TICK_FIELDS = {"user": 11, "kernel": 12}
Record = dict[str, Any]


def read_thread_usage(thread: Path) -> dict[str, float]:
    """Return seconds since the thread's start, and the number of times that it was scheduled."""
    _, queued_ns, slice_count = map(int, (thread / "schedstat").read_text().split())
    fields = (thread / "stat").read_text().rpartition(")")[2].split()
    ticks = {name: int(fields[index]) * TICK_S for name, index in TICK_FIELDS.items()}
    ticks["is_on_disk"] = fields[0] == "D"
    return ticks | {"queued": queued_ns / 1e9, "slices": slice_count}


def read_threads(process: Path) -> dict[str, dict[str, float]]:
    threads = {}
    for thread in (process / "task").iterdir():
        with suppress(OSError):
            threads[thread.name] = read_thread_usage(thread)
    return threads


def read_size_kib(path: Path, name: str) -> int:
    """Read a line such as "RssAnon: 120 kB". Raises ValueError if there is none."""
    words = path.read_text().split()
    return int(words[words.index(f"{name}:") + 1])


def read_child_usage(parent_id: int) -> dict[Path, Record]:
    children: dict[Path, Record] = {}
    for process in Path("/proc").glob("[0-9]*"):
        # Any process may exit meanwhile.
        with suppress(OSError, ValueError):
            if read_parent_id(process) == parent_id:
                children[process] = {
                    "role": read_role(process),
                    "time_s": time.monotonic(),
                    "private_kib": read_size_kib(process / "status", "RssAnon"),
                    "totals": read_thread_usage(process),
                    "threads": read_threads(process),
                }
    return children


def read_used_memory_gb() -> float:
    path = Path("/proc/meminfo")
    return (read_size_kib(path, "MemTotal") - read_size_kib(path, "MemAvailable")) * 1024 / 1e9


def print_usage(parent_id: int) -> None:
    start_s, stolen_s = time.monotonic(), read_stolen_time_s()
    first = read_child_usage(parent_id)
    time.sleep(SAMPLE_DURATION_S)
    last = read_child_usage(parent_id)
    stolen_cores = (read_stolen_time_s() - stolen_s) / (time.monotonic() - start_s)
    rates: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
    private_kib: Counter[str] = Counter()
    for process in first.keys() & last.keys():
        before, after = first[process], last[process]
        role = after["role"]
        rates[role]["processes"] += 1
        private_kib[role] += after["private_kib"]
        # The kernel's count of disk waits is wrong for some threads, so their states are sampled.
        for sample in (before, after):
            rates[role]["disk"] += sum(t["is_on_disk"] for t in sample["threads"].values()) / 2
        # The process's own totals include the threads that have exited.
        for name in ("user", "kernel"):
            change = after["totals"][name] - before["totals"][name]
            rates[role][f"total_{name}"] += change / (after["time_s"] - before["time_s"])
        for thread, usage in after["threads"].items():
            for name, value in usage.items():
                change = value - before["threads"].get(thread, {}).get(name, 0)
                rates[role][name] += change / (after["time_s"] - before["time_s"])
    print(
        "\n| role | processes | cores | in the kernel | waiting for a core | for the disk ", end=""
    )
    print("| wake-ups a second | private MB, mean |\n" + "| --- " * 8 + "|")
    for role, rate in sorted(rates.items()):
        core_count = rate["total_user"] + rate["total_kernel"]
        kernel_share = rate["total_kernel"] / max(core_count, TICK_S)
        print(
            f"| {role} | {rate['processes']:.0f} | {core_count:.2f} | {kernel_share:.0%} "
            f"| {rate['queued']:.2f} | {rate['disk']:.2f} | {rate['slices']:,.0f} "
            f"| {private_kib[role] / 1024 / rate['processes']:.1f} |"
        )
    print(f"\nThe hypervisor withheld {stolen_cores:.2f} cores.")
    print(f"The host uses {read_used_memory_gb():.1f} GB.")


def read_records(directory: Path, name: str) -> list[Record]:
    with (directory / f"{name}.jsonl").open() as file:
        return [json.loads(line) for line in file]


def print_phase(name: str, times_us: Iterable[float]) -> None:
    if times := sorted(times_us):
        quantiles = (times[int(share * (len(times) - 1))] for share in (0.5, 0.9, 0.99, 1))
        print(f"| {name} | {len(times):,} |", *(f"{value / 1000:,.1f} |" for value in quantiles))


def list_leader_computations(lines: dict[str, list[Record]]) -> list[Record]:
    """Return the first statistics line that shows each of the leaders' tables."""
    leader, computations = None, []
    durations_us: dict[str, int] = {}
    for line in sorted(lines["leader"] + lines["telemetry"], key=itemgetter("time_us")):
        if line["event"] == "leader":
            leader = line["node"]
        elif line["table_computation_us"] != durations_us.get(line["node"], 0):
            durations_us[line["node"]] = line["table_computation_us"]
            if line["node"] == leader:
                computations.append(line)
    return computations


def print_leader_phases(directory: Path, lines: dict[str, list[Record]], start_us: int) -> None:
    step_times = [step["time_us"] for step in read_records(directory, "steps")]
    durations_us: dict[bool, list[int]] = {False: [], True: []}
    for line in list_leader_computations(lines):
        duration_us, end_us = line["table_computation_us"], line["time_us"]
        if end_us >= start_us:
            is_transient = any(
                0 <= end_us - time_us <= TRANSIENT_DURATION_US + duration_us
                for time_us in step_times
            )
            durations_us[is_transient].append(duration_us)
    print_phase("The leader computes a steady table", durations_us[False])
    print_phase("The same, within 10 s of a step", durations_us[True])


def print_table_phases(directory: Path) -> None:
    lines: dict[str, list[Record]] = defaultdict(list)
    for line in read_records(directory, "log"):
        lines[line.get("event", "")].append(line)
    start_us = min(line["time_us"] for line in lines["started"])
    pushes = {line["version"]: line for line in reversed(lines["version_pushed"])}
    push_times = sorted(line["time_us"] for line in pushes.values())
    armed = {line["node"]: line["time_us"] for line in reversed(lines["armed"])}
    stored: dict[int, list[int]] = defaultdict(list)
    for line in lines["version_stored"]:
        stored[line["version"]].append(line["time_us"])
    print_phase("A node is armed, since the first start", (t - start_us for t in armed.values()))
    if push_times:
        print_phase("The same, since the first push", (t - push_times[0] for t in armed.values()))
    description = directory / "run.json"
    run = json.loads(description.read_text()) if description.exists() else {}
    scenario_start_us = run.get("start_time_us", start_us)
    print_leader_phases(directory, lines, scenario_start_us)
    print_phase(
        "A controller computes a table",
        filter(None, (line["table_computation_us"] for line in lines["telemetry"])),
    )
    print_phase(
        "A controller has stored it, since the first did",
        (time_us - min(times) for times in stored.values() for time_us in times),
    )
    print_phase(
        "It is pushed, since its activation",
        (line["time_us"] - line["activation_time_us"] for line in pushes.values()),
    )
    print_phase(
        "Between pushes", (b - a for a, b in pairwise(push_times) if b >= scenario_start_us)
    )


def print_event_phases(directory: Path) -> None:
    detected = {r["event_id"]: r["time_us"] for r in read_records(directory, "detections")}
    floors = {
        (r["event_id"], r["substation"]): r["floor_us"] for r in read_records(directory, "paths")
    }
    latencies: dict[tuple[str, int], int] = {}
    for trip in read_records(directory, "breakers"):
        if trip["operated"] and trip.get("event_id") in detected:
            key = (trip["event_id"], trip["substation"])
            latency_us = trip["time_us"] - detected[trip["event_id"]]
            latencies[key] = max(latencies.get(key, 0), latency_us)
    reached = [key for key in latencies if floors.get(key) is not None]
    print_phase("A substation has tripped, since the loss", (latencies[key] for key in reached))
    print_phase("Its fastest path, the limit", (floors[key] for key in reached))
    print_phase("The excess over that", (latencies[key] - floors[key] for key in reached))
    first_reports: dict[tuple[str, int, Any], int] = {}
    for report in reversed(read_records(directory, "reports")):
        if report["event_id"] in detected:
            target = (report["event_id"], report["controller"], report.get("feeder"))
            first_reports[target] = report["time_us"] - detected[report["event_id"]]
    print_phase("A controller has reported a target", first_reports.values())
    if reached:
        last = [max(latencies[k] for k in reached if k[0] == e) for e in {k[0] for k in reached}]
        print(f"\nThe median event's last trip took {statistics.median(last) / 1000:.1f} ms.")


def print_link_use(directory: Path) -> None:
    print("\n| a node's link, in kbit/s on each plane | sent | received |\n" + "| --- " * 3 + "|")
    for role, use in json.loads((directory / "run.json").read_text()).get("link_use", {}).items():
        print(f"| {role} | {use['sent_kbit_s']:,.0f} | {use['received_kbit_s']:,.0f} |")


def print_emulator_lateness(directory: Path) -> None:
    print("\n| class | received | delivered | late, ms: half | 99% |\n" + "| --- " * 5 + "|")
    classes = json.loads((directory / "run.json").read_text())["emulator"]
    if "protection" not in classes:
        # A merged run has each host's classes.
        classes = {f"protection on {host}": own["protection"] for host, own in classes.items()}
    for name, counts in classes.items():
        print(
            f"| {name} | {counts['received']:,} | {counts['delivered']:,} "
            f"| {counts['lateness_p50_us'] / 1000:.1f} | {counts['lateness_p99_us'] / 1000:.1f} |"
        )


def main(directory: Path, command: list[str]) -> int:
    status = 0
    if command:
        with subprocess.Popen(command) as runner:
            steps = directory / "steps.jsonl"
            while runner.poll() is None and not (steps.exists() and steps.stat().st_size):
                time.sleep(0.5)
            if runner.poll() is None:
                print_usage(runner.pid)
        status = runner.returncode
    print("\n| phase, in ms | count | half | 90% | 99% | last |\n" + "| --- " * 6 + "|")
    print_table_phases(directory)
    if (directory / "paths.jsonl").exists():
        print_event_phases(directory)
    if (directory / "run.json").exists():
        print_link_use(directory)
        print_emulator_lateness(directory)
    return status


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    sys.exit(main(Path(sys.argv[1]), sys.argv[3:]))
