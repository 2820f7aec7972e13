"""Cases that run the whole cluster with ras-sim."""

import json
import os
import shutil
import statistics
import subprocess
from collections import defaultdict
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from benchmarks.process_usage import UsageSampler

Table = dict[str, Any]

# An episode closes, is restored and is armed again within this time.
EPISODE_INTERVAL_S = 10
# Late enough after a table switch that no event of the episode is held.
AFTER_GUARD: Table = {"align": "table_switch", "offset_ms": 150}


def make_trip(select: str, offsets_ms: list[int], alignment: Table) -> Table:
    count = len(offsets_ms)
    return {
        "action": "trip",
        "select": select,
        "count": count,
        "offsets_ms": offsets_ms,
    } | alignment


def make_spaced_events(alignment: Table) -> list[Table]:
    """The largest event, then four others, each after the previous one's deadline."""
    return [
        make_trip("largest", [0], alignment),
        make_trip("random", [200, 400, 600, 800], alignment),
    ]


@dataclass(frozen=True)
class Case:
    grid: Table = field(default_factory=dict)
    system: Table = field(default_factory=dict)
    network: Table = field(default_factory=dict)
    # The steps of one episode; at_s counts from its start.
    steps: list[Table] = field(default_factory=lambda: make_spaced_events(AFTER_GUARD))
    is_realtime: bool = True


WORST_NETWORK: Table = {"delay_ms": [80, 80], "loss_percent": 5}
TRIPLE = [make_trip("largest", [0, 10, 20], AFTER_GUARD)]
SIMULTANEOUS = [make_trip("largest", [0, 0, 0], AFTER_GUARD)]
CASCADE = [make_trip("random", list(range(0, 500, 50)), AFTER_GUARD)]
# Twelve events an episode, so that nine episodes have a p99.
SERIES = [make_trip("random", list(range(0, 1920, 160)), AFTER_GUARD)]
GROWTH = Case(
    grid={"substations": 2400, "zones": 80, "feeders": 18_000, "contingencies": 1000},
    system={"telemetry_per_s": 120_000},
    network={"substation_link_mbit_s": 2},
)
CASES = {
    "rated": Case(),
    "rated_unprivileged": Case(is_realtime=False),
    "rated_series": Case(steps=SERIES),
    "large_triple": Case(steps=[make_trip("largest", [0, 50, 100], AFTER_GUARD)]),
    "cascade": Case(steps=CASCADE),
    "80ms": Case(network={"delay_ms": [80, 80]}),
    "80ms_triple": Case(network=WORST_NETWORK, steps=TRIPLE),
    "80ms_triple_unprivileged": Case(network=WORST_NETWORK, steps=TRIPLE, is_realtime=False),
    "80ms_simultaneous": Case(network=WORST_NETWORK, steps=SIMULTANEOUS),
    "80ms_simultaneous_unprivileged": Case(
        network=WORST_NETWORK, steps=SIMULTANEOUS, is_realtime=False
    ),
    "held": Case(steps=[make_trip("largest", [0], {"align": "table_switch", "offset_ms": 1})]),
    # The two events name different tables.
    "80ms_across_switch": Case(
        network=WORST_NETWORK,
        steps=[
            {"action": "set_settings", "zone_priorities": "shuffle", "at_s": 0},
            make_trip("largest", [0, 2], {"align": "table_switch", "offset_ms": -1}),
        ],
    ),
    "no_wan": Case(
        network={"delay_ms": [0, 0], "jitter_ms": 0, "loss_percent": 0}
        | {"substation_link_mbit_s": 10_000},
        steps=SERIES,
    ),
    "leader_killed": Case(
        steps=[
            {"action": "kill", "nodes": "leader"} | AFTER_GUARD,
            *make_spaced_events(AFTER_GUARD),
            {"at_s": 4, "action": "restart", "nodes": "down"},
        ]
    ),
    "telemetry_3x": Case(system={"telemetry_per_s": 180_000}),
    # The busiest feeder fills its substation's uplinks, and a table is entering the downlinks.
    "saturated_link": Case(
        system={"telemetry_skew": 1.5},
        network={"substation_link_mbit_s": 5},
        steps=make_spaced_events({"align": "table_push", "offset_ms": 100}),
    ),
    "link_2_mbit": Case(network={"substation_link_mbit_s": 2}),
    "unicast_1000_mbit": Case(network={"multicast": False, "substation_link_mbit_s": 1000}),
    "unicast_10_mbit": Case(network={"multicast": False}),
    "unicast_10_mbit_triple": Case(network={"multicast": False}, steps=TRIPLE),
    "unicast_80ms_triple": Case(
        network=WORST_NETWORK | {"multicast": False, "substation_link_mbit_s": 1000}, steps=TRIPLE
    ),
    # Few substations, because one host cannot wake 1,200 of them 100 times a second each.
    "ingest_600k": Case(
        grid={"substations": 120, "zones": 4, "feeders": 1200, "contingencies": 30},
        system={"controllers": 1, "telemetry_per_s": 600_000, "telemetry_skew": 0},
        network={"loss_percent": 0},
        steps=[make_trip("largest", [0], AFTER_GUARD)],
    ),
    "growth": GROWTH,
    "growth_random_cascade": replace(GROWTH, steps=CASCADE),
    "growth_cascade": replace(
        GROWTH, steps=[make_trip("largest", list(range(0, 1000, 100)), AFTER_GUARD)]
    ),
}


def format_scenario(case: Case, episode_count: int) -> str:
    tables = [
        ("", {"duration_s": EPISODE_INTERVAL_S * (episode_count - 1) + 5}),
        ("[grid]", case.grid),
        ("[system]", {"telemetry_skew": 1.0} | case.system),
        ("[network]", case.network),
        ("[expect]", {"min_events": episode_count, "max_default_trips": 0}),
    ]
    for episode in range(episode_count):
        is_last = episode == episode_count - 1
        for step in case.steps + ([] if is_last else [{"at_s": 4, "action": "restore"}]):
            at_s = episode * EPISODE_INTERVAL_S + step.get("at_s", 0.5)
            tables.append(("[[step]]", step | {"at_s": at_s}))
    # JSON and TOML spell these values alike.
    return "\n".join(
        header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())
        for header, table in tables
    )


def run_case(
    name: str, bin_directory: Path, seed: int, episode_count: int, output_directory: Path
) -> dict[str, Any]:
    case = CASES[name]
    scenario_file = output_directory / f"{name}.toml"
    scenario_file.write_text(format_scenario(case, episode_count))
    run_directory = output_directory / f"{name}-{seed}"
    shutil.rmtree(run_directory, ignore_errors=True)
    command = [str(bin_directory / "ras-sim"), "run", str(scenario_file), "--seed", str(seed)]
    command += ["--output-directory", str(run_directory)]
    if not case.is_realtime:
        no_capability = ["setpriv", "--bounding-set=-sys_nice"] if os.geteuid() == 0 else []
        command = ["prlimit", "--rtprio=0", *no_capability, *command]
    log_file = run_directory.with_suffix(".log")
    with (
        log_file.open("w") as log,
        subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT) as process,
    ):
        usage = UsageSampler(process, run_directory).sample_until_exit()
    result: dict[str, Any] = {"exit_status": process.returncode}
    if not (run_directory / "summary.json").exists():
        return result | {"error": log_file.read_text()[-500:]}
    return result | read_figures(run_directory) | read_controller_figures(run_directory) | usage


def read_figures(run_directory: Path) -> dict[str, Any]:
    summary = json.loads((run_directory / "summary.json").read_text())
    emulator = json.loads((run_directory / "run.json").read_text())["emulator"]
    distributions = {
        key: {quantile: summary[key][quantile] for quantile in ("p50", "p99", "max")}
        for key in ("event_latency_ms", "event_overhead_ms", "report_latency_ms")
    }
    violated = {name: promise["violated"] for name, promise in summary["promises"].items()}
    return distributions | {
        "event_count": summary["event_latency_ms"]["count"],
        "violations": {name: count for name, count in violated.items() if count},
        "telemetry_received_per_s": round(summary["telemetry_received_per_s"]),
        "repeat_lateness_p99_us": emulator["protection"].get("repeat_lateness_p99_us"),
        "emulator_lateness_us": {
            quantile: emulator["protection"][f"lateness_{quantile}_us"]
            for quantile in ("p50", "p99")
        },
    }


def read_controller_figures(run_directory: Path) -> dict[str, Any]:
    """Return the median table computation time of the slowest controller, and the most drops."""
    computation_times_us: dict[str, list[int]] = defaultdict(list)
    overflow_count = 0
    for line in map(json.loads, (run_directory / "log.jsonl").read_text().splitlines()):
        overflow_count = max(overflow_count, line.get("telemetry_overflow", 0))
        if time_us := line.get("table_computation_us"):
            computation_times_us[line["node"]].append(time_us)
    medians_us = [statistics.median(times) for times in computation_times_us.values()]
    slowest_us = max(medians_us, default=0)
    return {"table_computation_ms": round(slowest_us / 1000), "telemetry_overflow": overflow_count}
