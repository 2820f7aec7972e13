"""Plays the large public cases. Each starts about 2,700 processes, so no other test may run."""

import os
from pathlib import Path

import pytest
from cluster_support import run_and_audit

MIN_CORE_COUNT = 16
SCENARIO = """
duration_s = 16
expect = { min_events = 4, max_default_trips = 0 }
step = [
  { at_s = 2, action = "trip", select = "largest" },
  { at_s = 5, action = "restore" },
  { at_s = 13, action = "trip", select = "overlapping", count = 3 },
]
"""


@pytest.mark.skipif("RAS_GRID_DIRECTORY" not in os.environ, reason="RAS_GRID_DIRECTORY is unset")
@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < MIN_CORE_COUNT, reason=f"needs {MIN_CORE_COUNT} cores"
)
@pytest.mark.parametrize("name", ["case1354pegase", "case_ACTIVSg2000"])
def test_single_and_close_triple(name, tmp_path):
    case = Path(os.environ["RAS_GRID_DIRECTORY"]).resolve() / f"{name}.m"
    path = tmp_path / "scenario.toml"
    path.write_text(f"{SCENARIO}grid = {{ case = '{case}' }}\n")
    records = run_and_audit(tmp_path / "output", "run", path, "-o", tmp_path / "output")
    for episode in records.find_records("episodes"):
        assert episode["entry_feeders"]
        assert set(episode["entry_feeders"]) <= set(episode["tripped_feeders"])
    first_trip_us = records.get_trip_steps()[0]["time_us"]
    assert all(time_us > first_trip_us for time_us in records.find_alarms("table_outdated"))
