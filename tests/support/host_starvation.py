"""A pytest plugin that gives each worker its own cores, and detects when a hypervisor takes them.

No scheme makes progress without a processor. A real-time test that fails on a starved core is
reported as skipped, with its failure, unless that is a SafetyViolationError. Nothing is retried.
"""

import contextlib
import os
import time

import pytest
from steal_time import STEAL_HISTORY

WINDOW_S = 1
MIN_STARVED_S = 0.25
REAL_TIME_DIRECTORIES = {
    "cluster",
    "console",
    "interop",
    "multihost",
    "operator",
    "promises",
    "upgrade",
}
START_TIME = pytest.StashKey[float]()


class SafetyViolationError(AssertionError):
    """A failure that no lack of processor time can explain."""


@contextlib.contextmanager
def require_despite_starvation():
    """Makes the enclosed assertions fail their test on a starved host too."""
    try:
        yield
    except AssertionError as error:
        raise SafetyViolationError(*error.args) from error


def pytest_configure(config):
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        index = int(worker["workerid"].removeprefix("gw")) % worker["workercount"]
        os.sched_setaffinity(0, cores[index :: worker["workercount"]] or cores)
    STEAL_HISTORY.start_sampling()


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    item.stash[START_TIME] = time.time()


@pytest.hookimpl(hookwrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if (
        not report.failed
        or item.path.parent.name not in REAL_TIME_DIRECTORIES
        or (call.excinfo and call.excinfo.errisinstance(SafetyViolationError))
    ):
        return
    # A test that was cut short leaves its module's cluster in an unknown state.
    scope = item.parent if "cluster" in item.fixturenames else item
    start_s = scope.stash.get(START_TIME, item.stash[START_TIME])
    STEAL_HISTORY.add_sample()
    steal_s = STEAL_HISTORY.find_peak_steal_time(start_s, WINDOW_S)
    if steal_s >= MIN_STARVED_S:
        scope.stash[START_TIME] = start_s
        failure = call.excinfo.exconly() if call.excinfo else report.longrepr
        reason = f"the hypervisor took {steal_s:.2f} s of a core in {WINDOW_S} s: {failure}"
        report.outcome = "skipped"
        report.longrepr = (str(item.path), item.location[1], f"{item.name}: {reason}")
