#!/usr/bin/python3
"""Plants each bug of mutations.toml alone in a scratch copy, and runs ras-simulate on it.

Prints a Markdown table of the violations. The exit status is 1 if a bug goes undetected.
A bug is detected only by a directed scenario or a seed that the unchanged copy passes.
"""

import argparse
import functools
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
VIOLATION = re.compile(r"^seed (\d+): ([^:\n]+)", re.MULTILINE)
FAILED_SCENARIO = re.compile(r"^FAILED \S+\[(\w+)\]", re.MULTILINE)
BATCH_SIZE = 16


@dataclass(frozen=True)
class Substitution:
    file: str
    old: str
    new: str


def load_mutations() -> dict[str, list[Substitution]]:
    with Path(__file__).with_name("mutations.toml").open("rb") as stream:
        document = tomllib.load(stream)
    return {name: [Substitution(**item) for item in items] for name, items in document.items()}


def apply_substitutions(directory: Path, substitutions: list[Substitution]) -> dict[str, str]:
    """Returns the mutated content of each file. Any white space in `old` matches any other."""
    contents: dict[str, str] = {}
    for substitution in substitutions:
        content = contents.get(substitution.file) or (directory / substitution.file).read_text()
        pattern = r"\s*".join(re.escape(word) for word in substitution.old.split())
        parts = re.split(pattern, content)
        if len(parts) != 2:
            raise ValueError(
                f"{substitution.file} has {len(parts) - 1} occurrences of {substitution.old!r}"
            )
        contents[substitution.file] = substitution.new.join(parts)
    return contents


def run_quietly(command: list[str]) -> None:
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{result.stdout}{result.stderr}")


def create_scratch_copy(directory: Path) -> None:
    ignored = shutil.ignore_patterns(".*", "build*")
    shutil.copytree(REPOSITORY, directory, ignore=ignored, dirs_exist_ok=True)
    # A mutation may leave a variable unused.
    options = ["-GNinja", "-DRAS_BUILD_TESTS=OFF", "-DCMAKE_CXX_FLAGS=-w"]
    run_quietly(["cmake", "-S", str(directory), "-B", str(directory / "build"), *options])


def build_mutation(directory: Path, substitutions: list[Substitution], thread_count: int) -> Path:
    """Returns the path of the simulator. The sources are left unchanged."""
    contents = apply_substitutions(directory, substitutions)
    originals = {file: (directory / file).read_text() for file in contents}
    for file, content in contents.items():
        (directory / file).write_text(content)
    run_quietly(["ninja", "-C", str(directory / "build"), f"-j{thread_count}", "ras-simulate"])
    for file, content in originals.items():
        (directory / file).write_text(content)
    return directory / "build/bin/ras-simulate"


@functools.cache
def run_batch(simulator: Path, first_seed: int, thread_count: int) -> dict[int, set[str]]:
    """Maps each seed that fails to the promises that it violates, or to "crash"."""
    options = [f"--first-seed={first_seed}", f"--seeds={BATCH_SIZE}", f"--threads={thread_count}"]
    result = subprocess.run(
        [simulator, "--mix=focused", *options], capture_output=True, text=True, check=False
    )
    failures: dict[int, set[str]] = {}
    for seed, rule in VIOLATION.findall(result.stdout):
        failures.setdefault(int(seed), set()).add(rule.split()[0])
    if result.returncode != 0 and not failures:
        sys.exit(f"ras-simulate exited with status {result.returncode}:\n{result.stderr}")
    return failures


@functools.cache
def list_failed_scenarios(simulator: Path, thread_count: int) -> set[str]:
    """Plays the directed scenarios."""
    tests = REPOSITORY / "tests/deterministic/test_directed_scenarios.py"
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-q", f"-n{thread_count}", tests],
        env=os.environ | {"RAS_BIN_DIRECTORY": str(simulator.parent)},
        capture_output=True,
        text=True,
        check=False,
    )
    return set(FAILED_SCENARIO.findall(result.stdout))


def find_violations(simulator: Path, unchanged: Path, seed_count: int, thread_count: int) -> str:
    """Describes the first scenario or batch of seeds that detects the bug; empty if none does."""
    failed_names = list_failed_scenarios(simulator, thread_count)
    if names := failed_names - list_failed_scenarios(unchanged, thread_count):
        return min(names)
    for first_seed in range(1, seed_count + 1, BATCH_SIZE):
        failures = run_batch(simulator, first_seed, thread_count)
        if failures and (
            seeds := set(failures) - set(run_batch(unchanged, first_seed, thread_count))
        ):
            promises = sorted({promise for seed in seeds for promise in failures[seed]})
            return f"seed {min(seeds)}: {', '.join(promises)}"
    return ""


def main() -> int:
    mutations = load_mutations()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(mutations)}")
    parser.add_argument("--seeds", type=int, default=800, help="for each mutation")
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument(
        "--output-directory", type=Path, help="only build, and leave the simulators here"
    )
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mutations: {', '.join(sorted(unknown_names))}")

    print("| mutation | first scenario or seed that fails |\n| --- | --- |")
    has_passed = True
    with tempfile.TemporaryDirectory(prefix="ras-mutations-") as directory:
        # With these, ccache can reuse its objects in any scratch directory.
        os.environ.update(CCACHE_BASEDIR=directory, CCACHE_NOHASHDIR="1")
        create_scratch_copy(Path(directory))
        output_directory = arguments.output_directory or Path(directory) / "simulators"
        output_directory.mkdir(parents=True, exist_ok=True)
        for name in ["unchanged", *(arguments.names or mutations)]:
            simulator = build_mutation(Path(directory), mutations.get(name, []), arguments.threads)
            (output_directory / name).mkdir(exist_ok=True)
            stripped = output_directory / name / simulator.name
            run_quietly(["strip", "-o", str(stripped), str(simulator)])
            if name in mutations and not arguments.output_directory:
                violations = find_violations(
                    stripped,
                    output_directory / "unchanged" / simulator.name,
                    arguments.seeds,
                    arguments.threads,
                )
                has_passed &= bool(violations)
                print(f"| {name} | {violations or 'no violation'} |", flush=True)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
