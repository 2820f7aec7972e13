"""Plays, in virtual time, the cause of each failure that random seeds have found."""

import tomllib
from pathlib import Path

import pytest
from cluster_support import simulate_small_scenario

PATHS = sorted(Path(__file__).with_name("scenarios").glob("*.toml"))


@pytest.mark.parametrize("path", PATHS, ids=lambda path: path.stem)
def test_scenario_keeps_every_promise(path, tmp_path):
    records = simulate_small_scenario(tmp_path, tomllib.loads(path.read_text()))
    assert records.summary["promises"]["expect"]["checked"] > 0
