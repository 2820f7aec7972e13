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
    (tmp_path / "run.json").write_text("{}")
    (tmp_path / "stalls.jsonl").touch()
    result = subprocess.CompletedProcess([], 1, "", "")
    monkeypatch.setattr(cluster_support, "run_ras_sim", lambda: result)
    with pytest.raises(AssertionError, match="0 stalls") as error:
        cluster_support.run_and_audit(tmp_path)
    assert error.type is expected_error


@pytest.mark.parametrize(
    ("rule", "steal_s", "expected_error"),
    [
        ("P9 no reclose", 1.1, pytest.skip.Exception),
        ("P9 no reclose", 0.9, AssertionError),
        ("P1 one version", 10, AssertionError),
        ("P9 over-frequency", 10, AssertionError),
        ("P4 single operation", 10, AssertionError),
        ("P5 upper bound", 10, AssertionError),
        ("P7 acknowledged item", 10, AssertionError),
        ("P8 real cause", 10, AssertionError),
    ],
)
def test_only_sustained_steal_skips_an_effect_of_lateness(
    tmp_path, monkeypatch, rule, steal_s, expected_error
):
    (tmp_path / "summary.json").write_text(json.dumps({"rules": {rule: {"violated": 1}}}))
    (tmp_path / "run.json").write_text(json.dumps({"start_time_us": 0, "end_time_us": 20e6}))
    monkeypatch.setattr(cluster_support.STEAL_HISTORY, "get_steal_times", lambda *_: [0, steal_s])
    with pytest.raises((pytest.skip.Exception, AssertionError)) as error:
        cluster_support.check_safety_rules(cluster_support.RunRecords(tmp_path), "")
    assert error.type is expected_error


@pytest.mark.parametrize(
    ("arming_s", "steal_s", "expected_error"),
    [(32.9, 10, pytest.skip.Exception), (7.8, 10, AssertionError), (32.9, 0, AssertionError)],
)
def test_overfrequency_is_skipped_only_if_the_test_bed_was_starved_from_its_start(
    tmp_path, monkeypatch, arming_s, steal_s, expected_error
):
    summary = {"rules": {"P9 over-frequency": {"violated": 1}}}
    (tmp_path / "summary.json").write_text(json.dumps(summary))
    (tmp_path / "run.json").write_text(json.dumps({"start_time_us": 0, "end_time_us": 20e6}))
    monkeypatch.setattr(cluster_support.STEAL_HISTORY, "get_steal_times", lambda *_: [steal_s])
    output = f"Armed {arming_s} s after the command"
    with pytest.raises((pytest.skip.Exception, AssertionError)) as error:
        cluster_support.check_safety_rules(cluster_support.RunRecords(tmp_path), output)
    assert error.type is expected_error
