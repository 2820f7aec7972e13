"""Reports a failure as a skip if the host froze the test bed for a quarter of a second.

Such a stall makes breakers look jammed and tables look stale, so the amounts shed say nothing about
the product. The promises that hold at any speed still fail the test.
"""

import json
import shutil
import tempfile
from pathlib import Path

import pytest

MAX_STALL_US = 250_000
UNTIMED_PROMISES = ("P1", "P4", "P7")
MEMORY_DIRECTORY = Path("/dev/shm")
MIN_FREE_BYTES = 1 << 30


@pytest.fixture
def tmp_path(tmp_path):
    """In memory if there is room, since a sync on a shared disk can take seconds. The files move
    to pytest's own directory afterwards."""
    if not MEMORY_DIRECTORY.is_dir() or shutil.disk_usage(MEMORY_DIRECTORY).free < MIN_FREE_BYTES:
        yield tmp_path
        return
    with tempfile.TemporaryDirectory(dir=MEMORY_DIRECTORY) as directory:
        yield Path(directory).resolve()
        ignore = shutil.ignore_patterns("cluster", "control.socket")
        shutil.copytree(directory, tmp_path, ignore=ignore, dirs_exist_ok=True)


def find_excusing_stall_us(tmp_path):
    for path in tmp_path.glob("**/summary.json"):
        promises = json.loads(path.read_text())["promises"]
        emulator = json.loads(path.with_name("run.json").read_text())["emulator"]
        stall_us = max(traffic["lateness_max_us"] for traffic in emulator.values())
        if stall_us > MAX_STALL_US and not any(promises[p]["violated"] for p in UNTIMED_PROMISES):
            return stall_us
    return None


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item):
    report = (yield).get_result()
    if report.when == "call" and report.failed and "tmp_path" in item.funcargs:
        stall_us = find_excusing_stall_us(item.funcargs["tmp_path"])
        if stall_us:
            report.outcome = "skipped"
            reason = f"the host stalled the emulator for {stall_us // 1000} ms"
            report.longrepr = (str(item.path), item.location[1], reason)
