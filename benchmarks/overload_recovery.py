"""Overloads the scheme on real processes, and measures its return to live tables.

The overload is a storm of 100 line losses in 2 s, or 20 s of starved controllers with two losses
meanwhile. The exit status is 1 unless the scheme is back within 10 s of its end, a loss then trips
on a live table, and the audit finds nothing but lateness. The rated size needs 18 idle cores.
"""

import argparse
import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY))

from benchmarks import process_usage  # noqa: E402
from benchmarks.campaigns.campaign_scenarios import Table, format_scenario, make_step  # noqa: E402

RATED_GRID = {"substations": 1200, "zones": 40, "feeders": 6000, "contingencies": 300}
START_S = 4
DURATIONS_S = {"storm": 2, "starvation": 20}
STORM_LOSS_COUNT = 100
RECOVERY_LIMIT_S = 10
# A table period, with room for the timing of an urgent table.
MAX_TABLE_GAP_US = 2.5e6
# The audit does not know of the overload, so it also counts these.
LATENESS_RULES = {
    "P2 trip deadline",
    "P3 first report",
    "P3 final report",
    "P6 tables flow",
    "P8 overload alarm",
}


def make_scenario(arguments: argparse.Namespace) -> Table:
    grid = {key: round(count * arguments.scale) for key, count in RATED_GRID.items()}
    grid["contingencies"] = RATED_GRID["contingencies"]
    options = [f"--{key}={value}" for key, value in (grid | {"seed": arguments.seed}).items()]
    model = json.loads(subprocess.check_output([arguments.bin_directory / "ras-grid", *options]))
    lines = [index for index, item in enumerate(model["contingencies"]) if item["kind"] == "line"]
    duration_s = DURATIONS_S[arguments.overload]
    if arguments.overload == "storm":
        losses = random.Random(arguments.seed).sample(lines, STORM_LOSS_COUNT)
        offsets_ms = [index * 1000 * duration_s / len(losses) for index in range(len(losses))]
        steps = [make_step(START_S, "trip", contingencies=losses, offsets_ms=offsets_ms)]
    else:
        steps = [make_step(START_S + offset_s, "trip", select="random") for offset_s in (3, 16)]
    if arguments.kill_leader:
        steps.append(make_step(START_S + duration_s / 2, "kill", nodes="leader"))
    probe_s = START_S + duration_s + RECOVERY_LIMIT_S
    return {
        "duration_s": probe_s + 5,
        "seed": arguments.seed,
        "grid": grid,
        "system": {"telemetry_per_s": 10 * grid["feeders"]},
        # A generated grid lists its largest supply first.
        "step": [*steps, make_step(probe_s, "trip", contingencies=[0])],
    }


def list_controllers(runner_id: int) -> list[Path]:
    controllers = []
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError, ValueError):
            is_child = process_usage.read_parent_id(process) == runner_id
            if is_child and process_usage.read_role(process) == "controller":
                controllers.append(process)
    return controllers


def set_affinity(processes: list[Path], cores: set[int]) -> None:
    # The second pass finds the threads that started during the first.
    for process in 2 * processes:
        for thread in process.glob("task/*"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cores)


@contextmanager
def starve_processes(processes: list[Path], core_count: int, hog_count: int) -> Iterator[None]:
    """Confine the processes to core_count cores, which they share with hog_count busy loops."""
    all_cores = os.sched_getaffinity(0)
    cores = set(sorted(all_cores)[-core_count:])
    with ExitStack() as stack:
        for _ in range(hog_count):
            hog = stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"]))
            stack.callback(hog.kill)
            os.sched_setaffinity(hog.pid, cores)
        stack.callback(set_affinity, processes, all_cores)
        set_affinity(processes, cores)
        yield


def read_records(run_directory: Path, name: str) -> list[Table]:
    with (run_directory / f"{name}.jsonl").open() as lines:
        return [json.loads(line) for line in lines]


def measure_recovery(run_directory: Path, overload_end_s: float) -> Table:
    """The scheme is back once its tables are regular and no field node is degraded."""
    run = json.loads((run_directory / "run.json").read_text())
    end_us = run["start_time_us"] + overload_end_s * 1e6
    probe_us = end_us + RECOVERY_LIMIT_S * 1e6
    log = [item for item in read_records(run_directory, "log") if item["time_us"] < probe_us]
    pushes = [item for item in log if item["event"] == "version_pushed"]
    activations_us = sorted(max(push["time_us"], push["activation_time_us"]) for push in pushes)
    gaps_us = {later: later - earlier for earlier, later in pairwise([*activations_us, probe_us])}
    back_times_us = [end_us, *(end for end, gap in gaps_us.items() if gap > MAX_TABLE_GAP_US)]
    degraded_until_us = {
        alarm["node"]: probe_us if alarm["active"] else alarm["time_us"]
        for alarm in read_records(run_directory, "alarms")
        if alarm["alarm"] == "degraded" and alarm["time_us"] < probe_us
    }
    return {
        "recovery_s": round(
            (max(*back_times_us, *degraded_until_us.values(), 0) - end_us) / 1e6, 1
        ),
        "longest_table_gap_s": round(max(gaps_us.values()) / 1e6, 1),
        "degraded_node_count": sum(
            end > run["start_time_us"] for end in degraded_until_us.values()
        ),
        "election_count": sum(
            item["event"] == "leader" and item["time_us"] > run["start_time_us"] for item in log
        ),
        "longest_cycle_ms": max(item.get("longest_cycle_us", 0) for item in log) // 1000,
        "probe_causes": sorted(
            {
                command["cause"]
                for command in read_records(run_directory, "breakers")
                if command["time_us"] >= probe_us and command["command"] == "trip"
            }
        ),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("overload", choices=DURATIONS_S)
    parser.add_argument("--kill-leader", action="store_true", help="in the middle of the overload")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--scale", type=float, default=1, help="of the rated grid's substations")
    parser.add_argument("--cores", type=int, default=1, help="cores left to the five controllers")
    parser.add_argument("--hogs", type=int, default=8, help="busy loops on those cores")
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/overload")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path = arguments.output_directory / "scenario.toml"
    scenario_path.write_text(format_scenario(make_scenario(arguments)))
    run_directory = arguments.output_directory / "run"
    duration_s = DURATIONS_S[arguments.overload]
    command = [arguments.bin_directory / "ras-sim", "run", scenario_path, "-o", run_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner:
        if runner.stdout is None or not any(line.startswith("Armed") for line in runner.stdout):
            print("the cluster was not armed", file=sys.stderr)
            return 3
        if arguments.overload == "starvation":
            time.sleep(START_S)
            with starve_processes(list_controllers(runner.pid), arguments.cores, arguments.hogs):
                time.sleep(duration_s)
        runner.communicate()
    rules = json.loads((run_directory / "summary.json").read_text())["rules"]
    violations = {name: rule["violated"] for name, rule in rules.items() if rule["violated"]}
    result = measure_recovery(run_directory, START_S + duration_s)
    print(json.dumps(result | {"violations": violations}))
    is_live = "table" in result["probe_causes"] and "default" not in result["probe_causes"]
    is_back = is_live and result["recovery_s"] < RECOVERY_LIMIT_S
    return 0 if is_back and violations.keys() <= LATENESS_RULES else 1


if __name__ == "__main__":
    sys.exit(main())
