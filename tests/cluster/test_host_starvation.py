"""Which failures the host_starvation plugin reports as skipped."""

import json
import subprocess
import sys

import cluster_support
import pytest
from cluster_support import REPOSITORY
from host_starvation import DeadlineError

SAMPLE_TEST = """
from host_starvation import DeadlineError
from steal_time import STEAL_HISTORY

def test_sample():
    STEAL_HISTORY.find_peak_steal_time = lambda *_: {steal_s}
    STEAL_HISTORY.get_steal_times = lambda *_: [{steal_s}]
    raise {error}
"""
# One core stalls from 10 s to 12 s, which its steal time shows only from 12 s.
INTERVAL_TEST = """
from host_starvation import DeadlineError
from steal_time import STEAL_HISTORY

def test_sample():
    with STEAL_HISTORY.lock:
        STEAL_HISTORY.add_sample = lambda: None
        STEAL_HISTORY.samples = [(tick / 10, [0, 2 * (tick >= 120)]) for tick in range(200)]
    raise DeadlineError(interval={interval})
"""


@pytest.mark.parametrize(
    ("error", "steal_s", "expected"),
    [
        ("DeadlineError", 0.3, "1 skipped"),
        ("DeadlineError", 0.2, "1 failed"),
        ("DeadlineError(waited_s=150)", 1, "1 failed"),
        ("DeadlineError(waited_s=5)", 1, "1 skipped"),
        ("AssertionError", 1, "1 failed"),
    ],
)
def test_only_a_timeout_on_a_starved_core_is_skipped(tmp_path, error, steal_s, expected):
    check_sample_outcome(tmp_path, SAMPLE_TEST.format(error=error, steal_s=steal_s), expected)


@pytest.mark.parametrize(
    ("interval", "expected"),
    [
        ((8.5, 9.5), "1 failed"),
        ((9.5, 10.5), "1 skipped"),
        ((11.5, 12.5), "1 skipped"),
        ((12.5, 13.5), "1 failed"),
    ],
)
def test_only_a_stall_in_the_interval_of_a_timeout_skips_it(tmp_path, interval, expected):
    check_sample_outcome(tmp_path, INTERVAL_TEST.format(interval=interval), expected)


def check_sample_outcome(tmp_path, source, expected):
    path = tmp_path / "cluster/test_sample.py"
    path.parent.mkdir()
    path.write_text(source)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-p", "host_starvation", tmp_path],
        cwd=REPOSITORY / "tests/support",
        capture_output=True,
        text=True,
    )
    assert expected in result.stdout.splitlines()[-1], result.stdout


@pytest.mark.parametrize(
    ("rule", "is_only_late", "expected_error"),
    [("P2 trip deadline", True, AssertionError), ("P6 tables flow", False, DeadlineError)],
)
def test_lateness_that_no_stall_covers_cannot_be_skipped(
    tmp_path, monkeypatch, rule, is_only_late, expected_error
):
    summary = {"rules": {rule: {"violated": 1}}, "has_only_timing_violations": is_only_late}
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    (tmp_path / "stalls.jsonl").touch()
    result = subprocess.CompletedProcess([], 1, "", "")
    monkeypatch.setattr(cluster_support, "run_ras_sim", lambda: result)
    with pytest.raises(AssertionError, match="0 stalls") as error:
        cluster_support.run_and_audit(tmp_path)
    assert error.type is expected_error
