"""A pytest plugin that gives each worker its own cores, and a clock that stops while they stall.

The tests and the processes that they start then observe no stall of the host. So a late or missing
result fails its test like a wrong one, and nothing is retried.
"""

import contextlib
import os
import signal
import time
from collections.abc import Generator
from typing import Any

import pytest
from stall_free_clock import LIBRARY, read_stopped_time_s, restart_with_library, run_clock

REAL_TIME_DIRECTORIES = {
    *("cluster", "console", "interop", "multihost", "operator", "promises", "upgrade"),
}
# Shorter totals are left out of the summary.
MIN_REPORTED_STALL_S = 1
INITIAL_STOPPED_TIME = pytest.StashKey[float]()
Wrapper = Generator[None, Any, None]


@pytest.hookimpl(tryfirst=True)
def pytest_configure(config: pytest.Config) -> None:
    if worker := getattr(config, "workerinput", None):
        cores = sorted(os.sched_getaffinity(0))
        index = int(worker["workerid"].removeprefix("gw")) % worker["workercount"]
        os.sched_setaffinity(0, cores[index :: worker["workercount"]] or cores)
    elif LIBRARY.exists():
        restart_with_library()


def pytest_report_header() -> list[str]:
    return [] if LIBRARY.exists() else [f"{LIBRARY} is missing: a host stall can fail a test"]


def pytest_collection_finish(session: pytest.Session) -> None:
    if LIBRARY.exists() and any(item.get_closest_marker("real_time") for item in session.items):
        stack = contextlib.ExitStack()
        stack.enter_context(run_clock())
        session.config.add_cleanup(stack.close)


@pytest.hookimpl(hookwrapper=True, optionalhook=True)
def pytest_timeout_set_timer(settings: Any) -> Wrapper:
    """pytest-timeout's alarm signal comes by the host's clock."""
    deadline_s = time.monotonic() + settings.timeout
    previous_handler = signal.getsignal(signal.SIGALRM)
    yield
    fail_test = signal.getsignal(signal.SIGALRM)

    def handle_alarm(*arguments: Any) -> None:
        if (remaining_s := deadline_s - time.monotonic()) > 0:
            signal.setitimer(signal.ITIMER_REAL, max(remaining_s, 1))
        else:
            fail_test(*arguments)

    if fail_test is not previous_handler:
        signal.signal(signal.SIGALRM, handle_alarm)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item: pytest.Item) -> None:
    item.stash[INITIAL_STOPPED_TIME] = read_stopped_time_s()


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Wrapper:
    report = (yield).get_result()
    report.stopped_time_s = read_stopped_time_s() - item.stash[INITIAL_STOPPED_TIME]
    if report.failed:
        text = f"They stopped the clock for {report.stopped_time_s:.3f} s of this test."
        report.sections.append(("Host stalls", text))


def pytest_terminal_summary(terminalreporter: Any) -> None:
    stopped_times_s = {
        report.nodeid: report.stopped_time_s
        for reports in terminalreporter.stats.values()
        for report in reports
        if getattr(report, "when", "") == "teardown" and hasattr(report, "stopped_time_s")
    }
    if (total_s := sum(stopped_times_s.values())) >= MIN_REPORTED_STALL_S:
        name = max(stopped_times_s, key=stopped_times_s.get)
        terminalreporter.write_line(
            f"Host stalls stopped the workers' clocks for {total_s:.1f} s in all, "
            f"and longest in {name}: {stopped_times_s[name]:.1f} s"
        )
