"""Seeded generators of the campaigns' scenarios, all at rated size."""

import json
import os
import random
import subprocess
import tempfile
import tomllib
from pathlib import Path
from typing import Any

Table = dict[str, Any]

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[2] / "scenarios"
BIN_DIRECTORY = Path(os.environ.get("RAS_BIN_DIRECTORY", "build/bin"))

STORM_EVENT_COUNT = 40
STORM_GAPS_MS = (100, 450)
LARGEST_LINE_COUNT = 5
LINE_CYCLE_S = 14

SWEEP_OFFSETS_MS = range(-250, 250, 10)
SWEEP_CYCLE_S = 12
SWEEP_CYCLES_PER_RUN = 8

FAULT_CYCLE_S = 14
FAULT_CYCLES_PER_RUN = 8
EVENTS_PER_FAULT_CYCLE = 10
CASCADE_LENGTH_MS = 2000


def format_scenario(scenario: Table) -> str:
    def format_keys(table: Table) -> str:
        return "".join(f"{key} = {json.dumps(value)}\n" for key, value in table.items())

    text = format_keys({k: v for k, v in scenario.items() if not isinstance(v, dict | list)})
    for name, table in scenario.items():
        if isinstance(table, dict):
            text += f"\n[{name}]\n{format_keys(table)}"
    return text + "".join(f"\n[[step]]\n{format_keys(step)}" for step in scenario.get("step", []))


def make_step(at_s: float, action: str, **keys: Any) -> Table:
    return {"at_s": round(at_s, 3), "action": action, **keys}


def make_rated_scenario(seed: int, case: Path | None = None) -> Table:
    scenario = tomllib.loads((SCENARIO_DIRECTORY / "rated.toml").read_text()) | {"seed": seed}
    return scenario | {"grid": {"case": str(case.resolve())}} if case else scenario


def make_storm_scenario(seed: int) -> Table:
    """The seed's parity selects the gap between the events."""
    gap_ms = STORM_GAPS_MS[seed % len(STORM_GAPS_MS)]
    offsets_ms = list(range(0, STORM_EVENT_COUNT * gap_ms, gap_ms))
    return {
        "seed": seed,
        "duration_s": offsets_ms[-1] // 1000 + 20,
        "expect": {"min_events": STORM_EVENT_COUNT, "max_default_trips": 0},
        "step": [
            make_step(1, "trip", select="random", count=STORM_EVENT_COUNT, offsets_ms=offsets_ms)
        ],
    }


def list_largest_lines(case: Path, is_stressed: bool) -> list[int]:
    with tempfile.NamedTemporaryFile() as grid_file:
        options = ["--stressed"] if is_stressed else []
        subprocess.run(
            [BIN_DIRECTORY / "ras-grid", "--case", case, *options], stdout=grid_file, check=True
        )
        contingencies = json.loads(Path(grid_file.name).read_text())["contingencies"]
        table = json.loads(subprocess.check_output([BIN_DIRECTORY / "ras-arm", grid_file.name]))
    lines = [index for index, item in enumerate(contingencies) if item["kind"] == "line"]
    lines.sort(key=lambda index: -float(table["details"]["contingencies"][index]["armed_mw"]))
    return lines[:LARGEST_LINE_COUNT]


def make_line_scenario(seed: int, case: Path, is_stressed: bool) -> Table:
    """Trips each of the lines with the largest entries, then the first three, and then all."""
    lines = list_largest_lines(case, is_stressed)
    groups = [[line] for line in lines] + [lines[:3], lines]
    steps = []
    for index, group in enumerate(groups):
        offsets_ms = list(range(0, 50 * len(group), 50))
        start_s = 1 + index * LINE_CYCLE_S
        steps += [
            make_step(start_s, "trip", contingencies=group, offsets_ms=offsets_ms),
            make_step(start_s + 6, "restore"),
        ]
    return {
        "seed": seed,
        "duration_s": len(groups) * LINE_CYCLE_S,
        "grid": {"case": str(case.resolve()), "stressed": is_stressed},
        "expect": {"min_events": sum(map(len, groups)), "max_default_trips": 0},
        "step": steps,
    }


def load_shipped_scenarios(seed: int) -> dict[str, Table]:
    # These take up to ten minutes, and suit only their own seed's grid.
    paths = sorted(
        path for path in SCENARIO_DIRECTORY.glob("*/*.toml") if path.parent.name != "splits"
    )
    return {path.stem: tomllib.loads(path.read_text()) | {"seed": seed} for path in paths}


def make_sweep_scenarios(first_seed: int) -> list[Table]:
    """For each offset, one triple that starts that far from a switch and one from a push."""
    scenarios = []
    for index, first in enumerate(range(0, len(SWEEP_OFFSETS_MS), SWEEP_CYCLES_PER_RUN)):
        generator = random.Random(first_seed + index)
        offsets = SWEEP_OFFSETS_MS[first : first + SWEEP_CYCLES_PER_RUN]
        steps = []
        for cycle, offset_ms in enumerate(offsets):
            start_s = 1 + cycle * SWEEP_CYCLE_S
            # The first triple's episode has closed before the second begins.
            for at_s, align in ((start_s, "table_switch"), (start_s + 5, "table_push")):
                steps.append(
                    make_step(
                        at_s,
                        "trip",
                        align=align,
                        offset_ms=offset_ms,
                        select=generator.choice(["random", "random", "overlapping"]),
                        count=3,
                        offsets_ms=[0, *sorted(generator.sample(range(200), 2))],
                    )
                )
            # The versions on the two sides of the next switch share few feeders.
            steps.append(make_step(start_s + 10.5, "set_settings", zone_priorities="reverse"))
            steps.append(make_step(start_s + 7.5, "restore"))
        scenarios.append(
            {
                "duration_s": len(offsets) * SWEEP_CYCLE_S,
                "seed": first_seed + index,
                "expect": {"min_events": 6 * len(offsets), "max_default_trips": 0},
                "step": steps,
            }
        )
    return scenarios


# Each fault is a step and the step that ends it. A cycle has one fault of each group.
RESTART = {"action": "restart", "nodes": "down"}
RESUME = {"action": "resume", "nodes": "down"}
HEAL = {"action": "heal"}
CONTROLLER_FAULTS: list[tuple[Table, Table]] = [
    ({"action": "kill", "nodes": "leader"}, RESTART),
    ({"action": "kill", "nodes": ["controller:0", "controller:1"]}, RESTART),
    ({"action": "pause", "nodes": "leader"}, RESUME),
    ({"action": "power_loss", "nodes": "leader"}, RESTART),
    ({"action": "partition", "nodes": "leader"}, HEAL),
    ({"action": "partition", "nodes": "leader", "one_way": True}, HEAL),
    ({"action": "slow_disk", "nodes": "controllers", "sync_ms": 100}, HEAL),
    ({"action": "fill_disk", "nodes": "leader"}, HEAL),
    (
        {"action": "kill", "nodes": "controller:2"},
        {"action": "restart", "nodes": "controller:2", "disk": "empty"},
    ),
    (
        {"action": "kill", "nodes": "controller:3"},
        {"action": "restart", "nodes": "controller:3", "disk": "old"},
    ),
]
FIELD_FAULTS: list[tuple[Table, Table]] = [
    ({"action": "kill", "nodes": "detectors:A"}, RESTART),
    ({"action": "pause", "nodes": "detectors:B"}, RESUME),
    ({"action": "kill", "nodes": "substations:3%"}, RESTART),
    ({"action": "power_loss", "nodes": "substations:3%"}, RESTART),
    ({"action": "pause", "nodes": "substations:3%"}, RESUME),
    ({"action": "partition", "nodes": "substations:3%"}, HEAL),
    ({"action": "partition", "nodes": "all", "planes": ["A"]}, HEAL),
    ({"action": "partition", "nodes": "all", "planes": ["B"]}, HEAL),
    ({"action": "fill_disk", "nodes": "substations:30%"}, HEAL),
    ({"action": "jam_breakers", "percent": 2}, {"action": "jam_breakers", "percent": 0}),
    ({"action": "set_network", "loss_percent": 5}, {"action": "set_network", "loss_percent": 1}),
    *(
        (
            {"action": "skew_clock", "nodes": nodes, "offset_ms": offset_ms},
            {"action": "skew_clock", "nodes": nodes, "offset_ms": 0},
        )
        for nodes, offset_ms in (
            ("substations:30%", 37000),
            ("substations:30%", -25),
            ("detectors:A", 40),
        )
    ),
]


def make_fault_scenario(seed: int) -> Table:
    """Cascades, each under a controller fault and a field fault that begin before or during it."""
    generator = random.Random(seed)
    steps = [make_step(0, "snapshot_disk", nodes="controllers")]
    for cycle in range(FAULT_CYCLES_PER_RUN):
        trip_s = cycle * FAULT_CYCLE_S + generator.uniform(1.5, 2.5)
        offsets = sorted(generator.sample(range(CASCADE_LENGTH_MS), EVENTS_PER_FAULT_CYCLE))
        steps.append(
            make_step(trip_s, "trip", select="random", count=len(offsets), offsets_ms=offsets)
        )
        for faults in (CONTROLLER_FAULTS, FIELD_FAULTS):
            begin, end = generator.choice(faults)
            steps.append(make_step(trip_s + generator.uniform(-1.5, 1.5), **begin))
            steps.append(make_step(trip_s + 2.5, **end))
        steps.append(make_step(trip_s + 5, generator.choice(["restore", "close_by_hand"])))
        if generator.random() < 0.5:
            steps.append(make_step(trip_s + 10, "replay_packets", age_s=10))
    return {
        "duration_s": FAULT_CYCLES_PER_RUN * FAULT_CYCLE_S,
        "seed": seed,
        "expect": {"min_events": FAULT_CYCLES_PER_RUN * EVENTS_PER_FAULT_CYCLE},
        "step": steps,
    }


def make_fault_scenarios(first_seed: int, event_count: int) -> list[Table]:
    events_per_run = FAULT_CYCLES_PER_RUN * EVENTS_PER_FAULT_CYCLE
    run_count = -(-event_count // events_per_run)
    return [make_fault_scenario(first_seed + index) for index in range(run_count)]


RELAY_CYCLE_S = 24
RELAY_CYCLES_PER_RUN = 5
RELAY_FAILURES = ["false_trip", "stuck", "silent", "counter_reset", "wrong_clock"]
TRIP_MODES = ["both_ends", "from_end", "to_end", "blocked", "failed_reclose"]


def make_relay_scenario(seed: int, contingency_count: int = 300) -> Table:
    """Cascades in every trip mode, each element with one relay failed, and then breaker tests."""
    generator = random.Random(seed)
    steps = []
    for cycle in range(RELAY_CYCLES_PER_RUN):
        start_s = cycle * RELAY_CYCLE_S
        tripped = generator.sample(range(contingency_count), EVENTS_PER_FAULT_CYCLE)
        for contingency in tripped:
            failure = {"relay": generator.randrange(3), "kind": generator.choice(RELAY_FAILURES)}
            failed_s = start_s + generator.uniform(0, 4)
            trip_s = start_s + 4 + generator.uniform(0, CASCADE_LENGTH_MS / 1000)
            mode = generator.choice(TRIP_MODES)
            steps.append(make_step(failed_s, "fail_relay", contingencies=[contingency], **failure))
            steps.append(make_step(trip_s, "trip", contingencies=[contingency], mode=mode))
        steps.append(make_step(start_s + 8, "test_breaker", contingencies=tripped))
        steps.append(make_step(start_s + 10, "heal"))
        steps.append(make_step(start_s + 11, "restore"))
    return {
        "duration_s": RELAY_CYCLES_PER_RUN * RELAY_CYCLE_S,
        "seed": seed,
        "expect": {"min_events": RELAY_CYCLES_PER_RUN * (EVENTS_PER_FAULT_CYCLE - 1)},
        "step": steps,
    }


def make_relay_scenarios(first_seed: int, event_count: int) -> list[Table]:
    run_count = -(-event_count // (RELAY_CYCLES_PER_RUN * EVENTS_PER_FAULT_CYCLE))
    return [make_relay_scenario(first_seed + index) for index in range(run_count)]
