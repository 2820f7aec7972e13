"""Runs clang-tidy on all C++ files of build/compile_commands.json, on all usable cores."""

import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
SOURCE_DIRECTORIES = [REPOSITORY / name for name in ("src", "sim", "tests", "benchmarks")]
# These checks ignore included files, so a file that they concern is also checked by itself.
MAIN_FILE_CHECKS = "--checks=-*,misc-unused-using-decls,misc-unused-alias-decls"
MAIN_FILE_CHECK_PATTERN = re.compile(r"^\s*(using [\w:]+;|namespace \w+ =)", re.MULTILINE)
TARGET_TRIPLE = subprocess.check_output(["c++", "-dumpmachine"], text=True).strip()


@dataclass
class Job:
    path: Path
    compiler_flags: list[str]
    # The run time grows with it, so the largest jobs start first.
    analyzed_bytes: int
    options: tuple[str, ...] = ()


def list_jobs(path: Path, command: str) -> list[Job]:
    """The jobs for one translation unit. The static analyzer takes seconds for each test case,
    so test files are checked separately: a unit of them would outlast all other jobs."""
    arguments = shlex.split(command)
    flags = arguments[1 : arguments.index("-o")]
    if not path.name.startswith("UnifiedSource"):
        is_source = any(map(path.is_relative_to, SOURCE_DIRECTORIES))
        return [Job(path, flags, path.stat().st_size)] if is_source else []
    members = [REPOSITORY / name for name in re.findall(r'"(.+)"', path.read_text())]
    if members[0].is_relative_to(REPOSITORY / "tests"):
        return [Job(member, flags, 3 * member.stat().st_size) for member in members]
    return [Job(path, flags, sum(member.stat().st_size for member in members))] + [
        Job(member, flags, 0, (MAIN_FILE_CHECKS,))
        for member in members
        if MAIN_FILE_CHECK_PATTERN.search(member.read_text())
    ]


def run_job(program: str, job: Job) -> bool:
    """Prints the findings, and returns whether there were none."""
    # conda-forge's build would otherwise look for the standard library in its own prefix.
    system_flags = ["--sysroot=/", "--gcc-toolchain=/usr", f"--target={TARGET_TRIPLE}"]
    options = ["--quiet", f"--config-file={REPOSITORY / '.clang-tidy'}", *job.options]
    result = subprocess.run(
        [program, *options, job.path, "--", *system_flags, *job.compiler_flags],
        capture_output=True,
        text=True,
    )
    if result.returncode != 0:
        print(f"clang-tidy failed on {job.path}:\n{result.stdout or result.stderr}", flush=True)
    return result.returncode == 0


def main(program: str, path_pattern: str = "") -> int:
    entries = json.loads((REPOSITORY / "build/compile_commands.json").read_text())
    jobs = [
        job
        for entry in entries
        for job in list_jobs(Path(entry["file"]), entry["command"])
        if re.search(path_pattern, str(job.path))
    ]
    if not jobs:
        sys.exit(f"no file in build/compile_commands.json matches {path_pattern!r}")
    jobs.sort(key=lambda job: -job.analyzed_bytes)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(lambda job: run_job(program, job), jobs))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
