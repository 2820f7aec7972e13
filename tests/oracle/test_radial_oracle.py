"""Radial lines, against the reference rule and physics."""

from itertools import combinations

import numpy as np
import pytest
import verification
from default_rule import compute_default_entry
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage

# Interconnectors, one of them behind two lines in series, and a unit with a governor.
MOVED_SUPPLIES = 0, 0, 1, 4


@pytest.fixture(scope="module", name="document")
def make_document():
    document = make_grid("--substations", 48, "--zones", 4, "--feeders", 480, "--contingencies", 24)
    for number, index in enumerate(MOVED_SUPPLIES):
        supply = document["contingencies"][index]
        unit = document["generators"][supply["element"]]
        ends = [unit["bus"], len(document["buses"])]
        document["buses"].append(document["buses"][unit["bus"]])
        unit["bus"] = ends[1]
        from_bus, to_bus = ends[:: 1 if number % 2 else -1]
        line = {"from_bus": from_bus, "to_bus": to_bus, "emergency_rating_mw": 0}
        element = len(document["branches"])
        document["branches"].append(document["branches"][0] | line)
        tie = {"name": f"Tie {number}", "kind": "line", "element": element}
        document["contingencies"].append(supply | tie)
    return document


def list_sets_with_a_tie(document):
    count = len(document["contingencies"])
    members = [*range(7), *range(count - len(MOVED_SUPPLIES) - 3, count)]
    sets = (case for size in (1, 2, 3) for case in combinations(members, size))
    return [case for case in sets if case[-1] >= count - len(MOVED_SUPPLIES)]


def test_rule_agrees_with_the_product(document):
    sets = list_sets_with_a_tie(document)
    for size in (6, 20):
        sets += verification.draw_random_sets(Grid(document), size, 300, seed=1)
    assert verification.count_rule_disagreements(compute_table(document, sets=sets), sets) == 0


def test_main_island_is_secure_unless_the_set_is_alarmed(document):
    grid, table = Grid(document), compute_table(document)
    sets = list_sets_with_a_tie(document)
    verified = [case for case in sets if not table.is_alarmed(case)]
    assert len(verified) > 0.9 * len(sets)
    for case in verified:
        shed_mw = grid.compute_bus_shed_mw(table.compute_entry(case))
        assert Outage(grid, case).is_secure(shed_mw), case


def test_default_agrees_with_the_product_and_holds_the_frequency(document):
    grid = Grid(document)
    sets = [case for case in list_sets_with_a_tie(document) if len(case) < 3]
    sets += [case[::-1] for case in sets]
    table = compute_table(document, "--default", sets=sets)
    flows_mw = grid.base.compute_flows_mw()
    powers_mw = [
        (flows_mw if item["kind"] == "line" else grid.setpoint_mw)[item["element"]]
        for item in grid.contingencies
    ]
    for case, entry in zip(sets, table.document["entries"], strict=True):
        events = [(index, round(1000 * powers_mw[index])) for index in case]
        feeder_kw = np.round(1000 * grid.load_mw)
        assert compute_default_entry(table.document["local_default"], events, feeder_kw) == entry
        outage = Outage(grid, case)
        extremes_hz = outage.compute_extremes_hz(
            outage.compute_loss_mw(), grid.load_mw[entry].sum()
        )
        assert extremes_hz[0] > 48.8 and extremes_hz[1] <= grid.max_hz, case
