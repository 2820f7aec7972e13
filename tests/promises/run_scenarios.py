#!/usr/bin/python3
"""Plays the scenarios in scenarios/, and prints each physical outcome and both checkers' verdicts.

Exit status: 0 if both checkers pass every run, and otherwise 1.
"""

import argparse
import subprocess
import sys
from pathlib import Path

from check_run import print_violations
from promise_checks import find_violations
from run_records import read_files

DIRECTORY = Path(__file__).resolve().parent
BIN_DIRECTORY = DIRECTORY.parents[1] / "build" / "bin"
SMALL_GRID = "\n[grid]\nsubstations = 240\nzones = 8\nfeeders = 1200\ncontingencies = 210\n"


def describe_outcome(files):
    frequencies_hz = [record["frequency_hz"] for record in files["frequency"]]
    loading_percent = max((record["max_loading_percent"] for record in files["physics"]), default=0)
    return (
        f"{len(files['detections'])} events, "
        f"{min(frequencies_hz):.2f} to {max(frequencies_hz):.2f} Hz, "
        f"loading {loading_percent:.1f}%, "
        f"slowest trip {files['summary']['trip_latency_ms']['max']} ms"
    )


def run_scenario(path, arguments):
    """Returns whether both checkers passed the run."""
    output_directory = arguments.output_directory / path.stem
    output_directory.mkdir(parents=True, exist_ok=True)
    scenario_path = output_directory / "scenario.toml"
    grid = SMALL_GRID if arguments.small else ""
    scenario_path.write_text(f"seed = {arguments.seed}\n{path.read_text()}{grid}")
    program = (
        [BIN_DIRECTORY / "ras-sim", "run"] if arguments.real else [BIN_DIRECTORY / "ras-simulate"]
    )
    result = subprocess.run(
        [*program, scenario_path, "-o", output_directory], capture_output=True, text=True
    )
    if not (output_directory / "summary.json").exists():
        print(f"{path.stem}: exit status {result.returncode}\n{result.stderr}")
        return False
    files = read_files(output_directory)
    print(f"{path.stem}: exit status {result.returncode}, {describe_outcome(files)}")
    for name, counts in files["summary"]["promises"].items():
        for excuse, count in counts["exceptions"].items():
            print(f"  audit {name}: {count} excused: {excuse}")
        for violation in counts["violations"][:1]:
            print(f"  audit {name}: {counts['violated']} VIOLATED: {violation}")
    violations = find_violations(files)
    print_violations(violations, 1)
    sys.stdout.flush()
    return result.returncode == 0 and not violations


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("scenarios", nargs="*", type=Path, help="other scenarios, with no seed")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--real", action="store_true", help="use processes, not virtual time")
    parser.add_argument("--small", action="store_true", help="use 240 substations, not 1,200")
    arguments = parser.parse_args()
    paths = arguments.scenarios or sorted(DIRECTORY.glob("scenarios/*.toml"))
    results = [run_scenario(path, arguments) for path in paths]
    return int(not all(results))


if __name__ == "__main__":
    sys.exit(main())
