#!/usr/bin/python3
"""Plants each bug of mutations.toml alone in a scratch copy, and runs ras-simulate on it.

Prints a Markdown table of the violations. The exit status is 1 if a bug goes undetected, or if the
unchanged copy fails.
"""

import argparse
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
RULE_ROW = re.compile(r"^(P\d [a-z ]+?) +(\d+) +\d+ +([1-9]\d*)$", re.MULTILINE)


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


def find_violations(simulator: Path, seed_count: int, thread_count: int) -> str:
    """Returns the violations as text, which is empty if there are none."""
    result = subprocess.run(
        [
            simulator,
            "--mix=focused",
            f"--seeds={seed_count}",
            f"--threads={thread_count}",
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    if crash := re.search(r"seed \d+: crash", result.stdout):
        return f"{crash[0]}, {result.stderr.strip().rpartition('broken: ')[2]}"
    if result.returncode not in (0, 1):
        sys.exit(f"ras-simulate exited with status {result.returncode}:\n{result.stderr}")
    rules = [
        f"{rule} {violated}/{checked}"
        for rule, checked, violated in RULE_ROW.findall(result.stdout)
    ]
    failed = re.search(r"(\d+) seeds failed", result.stdout)
    return f"{failed[1]} seeds: {', '.join(rules)}" if failed else ""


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

    print(f"| mutation | violated/checked in {arguments.seeds} seeds |\n| --- | --- |")
    has_passed = True
    with tempfile.TemporaryDirectory(prefix="ras-mutations-") as directory:
        # With these, ccache can reuse its objects in any scratch directory.
        os.environ.update(CCACHE_BASEDIR=directory, CCACHE_NOHASHDIR="1")
        create_scratch_copy(Path(directory))
        for name in ["unchanged", *(arguments.names or mutations)]:
            simulator = build_mutation(Path(directory), mutations.get(name, []), arguments.threads)
            if arguments.output_directory:
                arguments.output_directory.mkdir(parents=True, exist_ok=True)
                run_quietly(["strip", "-o", str(arguments.output_directory / name), str(simulator)])
                continue
            violations = find_violations(simulator, arguments.seeds, arguments.threads)
            has_passed &= bool(violations) == (name in mutations)
            print(f"| {name} | {violations or 'no violation'} |", flush=True)
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
