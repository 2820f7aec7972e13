"""Which failures the host_starvation plugin reports as skipped."""

import subprocess
import sys

import pytest
from cluster_support import REPOSITORY

SAMPLE_TEST = """
from host_starvation import DeadlineError
from steal_time import STEAL_HISTORY

def test_sample():
    STEAL_HISTORY.find_peak_steal_time = lambda *_: {steal_s}
    STEAL_HISTORY.get_steal_times = lambda *_: [{steal_s}]
    raise {error}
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
    path = tmp_path / "cluster/test_sample.py"
    path.parent.mkdir()
    path.write_text(SAMPLE_TEST.format(error=error, steal_s=steal_s))
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-p", "host_starvation", tmp_path],
        cwd=REPOSITORY / "tests/support",
        capture_output=True,
        text=True,
    )
    assert expected in result.stdout.splitlines()[-1], result.stdout
