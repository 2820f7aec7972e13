"""Processor time and memory of a running cluster, from /proc."""

import os
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

SAMPLE_DURATION_S = 2


def read_stolen_time_s() -> float:
    """Return how long this virtual machine's cores have waited for the hypervisor."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def read_role(process: Path) -> str:
    """Return "substation" for ras-substation, and "feeder" for `ras-sim feeder`."""
    program, subcommand = (process / "cmdline").read_text().split("\0")[:2]
    role = Path(program).name.removeprefix("ras-")
    return subcommand if role == "sim" else role


def read_parent_id(process: Path) -> int:
    return int((process / "stat").read_text().rpartition(")")[2].split()[1])


def read_resident_kib(process: Path) -> int:
    return int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE") // 1024


def read_thread_times(process: Path, role: str) -> Counter[str]:
    """Return nanoseconds on a core: for the role, and for a controller also by thread name."""
    times: Counter[str] = Counter()
    for thread in (process / "task").iterdir():
        time_ns = int((thread / "schedstat").read_text().split()[0])
        times[role] += time_ns
        if role == "controller":
            times[f"controller/{(thread / 'comm').read_text().strip()}"] += time_ns
    return times


class UsageSampler:
    """Samples once, in the quiet time that follows the first episode of a run."""

    def __init__(self, runner: subprocess.Popen[bytes], run_directory: Path) -> None:
        self.runner = runner
        self.steps_file = run_directory / "steps.jsonl"

    def sample_until_exit(self) -> dict[str, Any]:
        while self.runner.poll() is None:
            if self.steps_file.exists() and '"restore"' in self.steps_file.read_text():
                usage = self.sample_usage()
                self.runner.wait()
                return usage
            time.sleep(0.5)
        return {}

    def read_children(self) -> tuple[Counter[str], dict[str, int]]:
        times: Counter[str] = Counter()
        resident_kib: dict[str, int] = {}
        for process in Path("/proc").glob("[0-9]*"):
            # Any process may exit meanwhile.
            with suppress(OSError, ValueError):
                if read_parent_id(process) == self.runner.pid:
                    role = read_role(process)
                    times.update(read_thread_times(process, role))
                    resident_kib[role] = max(resident_kib.get(role, 0), read_resident_kib(process))
        return times, resident_kib

    def sample_usage(self) -> dict[str, Any]:
        start = time.monotonic()
        first_times, _ = self.read_children()
        time.sleep(max(0, start + SAMPLE_DURATION_S - time.monotonic()))
        duration_ns = (time.monotonic() - start) * 1e9
        last_times, resident_kib = self.read_children()
        cores = {
            name: round(time_ns / duration_ns, 2)
            for name, time_ns in sorted((last_times - first_times).items())
        }
        return {"cores": cores, "max_resident_kib": resident_kib}
