"""A quick subset of verify_default.py."""

from argparse import Namespace

import default_outcomes as outcomes
import pytest
import verify_default
from product_tools import compute_table, make_grid
from reference_physics import Grid


@pytest.fixture(scope="module", name="document")
def make_document():
    return make_grid("--substations", 320, "--zones", 32, "--feeders", 2400, "--contingencies", 60)


@pytest.mark.parametrize("check", [verify_default.verify_security, verify_default.verify_surplus])
def test_default_passes(document, check):
    errors, rows = check("bivarra", document, Namespace(seed=1, candidates=3))
    assert rows
    assert errors == []


def test_oracle_detects_a_default_that_sheds_too_much(document):
    default = compute_table(document, "--default").document["local_default"]
    default["contingencies"][0]["loss_permille"] = 2000
    grid = Grid(document)
    entries = outcomes.compute_entries(grid, default, [(0,)])
    assert outcomes.simulate_frequency(grid, [(0,)], entries).max_frequency_hz[0] > 51.5
