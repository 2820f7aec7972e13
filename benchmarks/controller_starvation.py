"""Starves the controllers of CPU at rated size, releases them, and measures the recovery.

It needs 32 otherwise idle cores. It exits with 1 unless every table is pushed before its activation
from RECOVERY_LIMIT_S after the release, and a loss then trips on a live table with no violation.
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY))

from benchmarks import process_usage  # noqa: E402

START_S = 6
STARVATION_S = 20
RECOVERY_LIMIT_S = 8
SAMPLE_S = 4
SCENARIO = """
duration_s = {end_s}
seed = {seed}
expect = {{ min_events = 1, max_default_trips = 0 }}
step = [{{ at_s = {trip_s}, action = "trip", select = "largest" }}]
"""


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
        for thread in (process / "task").iterdir():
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


def read_busy_time_s() -> float:
    user, nice, system, _, _, irq, softirq = map(int, Path("/proc/stat").read_text().split()[1:8])
    return (user + nice + system + irq + softirq) / os.sysconf("SC_CLK_TCK")


def measure_busy_cores(duration_s: float) -> float:
    start_s = read_busy_time_s()
    time.sleep(duration_s)
    return round((read_busy_time_s() - start_s) / duration_s, 1)


def summarize_log(log_file: Path, released_at_us: float) -> dict[str, Any]:
    records = [json.loads(line) for line in log_file.read_text().splitlines()]
    pushes = [record for record in records if record["event"] == "version_pushed"]
    last_late = max(
        (
            later["time_us"]
            for earlier, later in zip(pushes, pushes[1:], strict=False)
            if earlier["time_us"] > earlier["activation_time_us"]
            or later["activation_time_us"] - earlier["activation_time_us"] > 2e6
        ),
        default=released_at_us,
    )
    if pushes[-1]["time_us"] > pushes[-1]["activation_time_us"]:
        last_late = float("inf")
    return {
        "push_count": len(pushes),
        "late_push_count": sum(push["time_us"] > push["activation_time_us"] for push in pushes),
        "election_count": sum(record["event"] == "leader" for record in records),
        # Until the first push of an unbroken series of timely ones.
        "recovery_s": round(max(0, last_late - released_at_us) / 1e6, 1),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=1, help="cores left to the five controllers")
    parser.add_argument("--hogs", type=int, default=2, help="busy loops on those cores")
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/starvation")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    scenario = arguments.output_directory / "starvation.toml"
    run_directory = arguments.output_directory / "run"
    trip_s = START_S + STARVATION_S + RECOVERY_LIMIT_S + SAMPLE_S + 0.5
    scenario.write_text(SCENARIO.format(seed=arguments.seed, trip_s=trip_s, end_s=trip_s + 5))
    command = [arguments.bin_directory / "ras-sim", "run", scenario, "-o", run_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner:
        if runner.stdout is None or not any(line.startswith("Armed") for line in runner.stdout):
            print("the cluster was not armed", file=sys.stderr)
            return 3
        controllers = list_controllers(runner.pid)
        cores = {"before": measure_busy_cores(START_S)}
        with starve_processes(controllers, arguments.cores, arguments.hogs):
            cores["starved"] = measure_busy_cores(STARVATION_S)
        released_at_us = time.time() * 1e6
        cores["recovering"] = measure_busy_cores(RECOVERY_LIMIT_S)
        cores["after"] = measure_busy_cores(SAMPLE_S)
        runner.communicate()
    summary = json.loads((run_directory / "summary.json").read_text())
    result = summarize_log(run_directory / "log.jsonl", released_at_us) | {
        "busy_cores": cores,
        "event_overhead_ms": summary["event_overhead_ms"]["max"],
        "violations": [name for name, rule in summary["rules"].items() if rule["violated"]],
    }
    print(json.dumps(result))
    return int(bool(result["violations"]) or result["recovery_s"] > RECOVERY_LIMIT_S)


if __name__ == "__main__":
    sys.exit(main())
