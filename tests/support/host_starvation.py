"""A pytest plugin that gives each worker its own cores, and detects when a hypervisor takes them.

No scheme makes progress without a processor. A test whose result does not come in time on a starved
core is reported as skipped. A wrong result always fails its test. Nothing is retried.
"""

import os
import subprocess
import time

import pytest
from steal_time import STEAL_HISTORY

WINDOW_S = 1
MIN_STARVED_S = 0.25
# A short stall does not explain why a long wait timed out.
MIN_STARVED_FRACTION = 0.1
REAL_TIME_DIRECTORIES = {
    *("cluster", "console", "interop", "multihost", "operator", "promises", "upgrade"),
}
START_TIME = pytest.StashKey[float]()
INTERRUPTED_TEST = pytest.StashKey[str]()


class DeadlineError(AssertionError):
    """A result did not come in time. waited_s is the length of a wait that timed out. Only steal
    time in interval, a (start, end) pair of wall times, explains it. The default is the whole test.
    """

    def __init__(self, message="", waited_s=0, interval=None):
        super().__init__(message)
        self.waited_s = waited_s
        self.interval = interval


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        index = int(worker["workerid"].removeprefix("gw")) % worker["workercount"]
        os.sched_setaffinity(0, cores[index :: worker["workercount"]] or cores)
    STEAL_HISTORY.start_sampling()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[START_TIME] = time.time()
    if "cluster" in item.fixturenames and (name := item.parent.stash.get(INTERRUPTED_TEST, None)):
        pytest.skip(f"not run: starvation interrupted {name}, which may have shared its cluster")


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    timeouts = (DeadlineError, TimeoutError, subprocess.TimeoutExpired)
    if not (report.failed and call.excinfo and call.excinfo.errisinstance(timeouts)):
        return
    if item.path.parent.name not in REAL_TIME_DIRECTORIES:
        return
    STEAL_HISTORY.add_sample()
    error = call.excinfo.value
    start_s, end_s = getattr(error, "interval", None) or (item.stash[START_TIME], time.time())
    end_s = STEAL_HISTORY.extend_to_stall_end(end_s)
    steal_s = STEAL_HISTORY.find_peak_steal_time(start_s, end_s, WINDOW_S)
    total_steal_s = max(STEAL_HISTORY.get_steal_times(start_s, end_s))
    waited_s = getattr(error, "waited_s", getattr(error, "timeout", 0))
    if steal_s >= MIN_STARVED_S and total_steal_s >= MIN_STARVED_FRACTION * waited_s:
        if "cluster" in item.fixturenames:
            item.parent.stash[INTERRUPTED_TEST] = item.name
        reason = f"the hypervisor took {steal_s:.2f} s of a core in {WINDOW_S} s"
        report.outcome = "skipped"
        report.longrepr = (
            str(item.path),
            item.location[1],
            f"{item.name}: {reason}: {call.excinfo.exconly()}",
        )
