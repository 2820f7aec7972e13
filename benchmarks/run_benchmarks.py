"""Reproduces the single-host figures of docs/figures.md. They need 32 otherwise idle cores."""

import argparse
import json
import os
import sys
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(REPOSITORY))

from benchmarks import cluster_cases, fanout_cases, process_usage  # noqa: E402

CASE_NAMES = [*fanout_cases.CASES, *cluster_cases.CASES]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", help=f"default: all of {', '.join(CASE_NAMES)}")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--episodes", type=int, default=6, help="episodes in each cluster run")
    parser.add_argument("--bin-directory", type=Path, default=REPOSITORY / "build/bin")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "build/benchmarks")
    arguments = parser.parse_args()
    if unknown := set(arguments.cases) - set(CASE_NAMES):
        parser.error(f"unknown cases: {', '.join(sorted(unknown))}")
    return arguments


def run_case(name: str, seed: int, arguments: argparse.Namespace) -> dict[str, Any]:
    stolen_time_s = process_usage.read_stolen_time_s()
    if name in fanout_cases.CASES:
        result = fanout_cases.run_case(name, arguments.bin_directory, seed)
    else:
        result = cluster_cases.run_case(
            name, arguments.bin_directory, seed, arguments.episodes, arguments.output_directory
        )
    return result | {"stolen_time_s": process_usage.read_stolen_time_s() - stolen_time_s}


def format_row(name: str, seed: int, result: dict[str, Any]) -> str:
    if "error" in result:
        return f"{name:26}{seed:5}  exit status {result['exit_status']}: {result['error']}"
    figures = "".join(
        f"{result[key][quantile] or 0:8.2f}"
        for key in ("event_overhead_ms", "event_latency_ms")
        for quantile in ("p50", "p99")
    )
    load = f"{result['telemetry_received_per_s']:12}{result['stolen_time_s']:9.1f}"
    violations = result.get("violations") or ""
    return f"{name:26}{seed:5}{result['event_count']:7}{figures}{load} {violations}"


def main() -> int:
    arguments = parse_arguments()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    results_file = arguments.output_directory / "results.jsonl"
    print(f"{len(os.sched_getaffinity(0))} cores; every figure is in {results_file}")
    print(f"{'':38}{'overhead ms':>16}{'latency ms':>16}")
    print(f"{'case':26} seed events{'     p50     p99' * 2} telemetry/s stolen s")
    has_error = False
    with results_file.open("w") as results:
        for seed in arguments.seeds:
            for name in arguments.cases or CASE_NAMES:
                result = run_case(name, seed, arguments)
                has_error |= "error" in result
                print(json.dumps({"case": name, "seed": seed} | result), file=results, flush=True)
                print(format_row(name, seed, result), flush=True)
    return int(has_error)


if __name__ == "__main__":
    sys.exit(main())
