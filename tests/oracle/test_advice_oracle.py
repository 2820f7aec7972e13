"""A quick subset of verify_advice.py."""

import pytest
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage
from verify_advice import verify_advice, verify_groups


@pytest.fixture(scope="module", name="document")
def make_document():
    return make_grid("--substations", 320, "--zones", 32, "--feeders", 2400, "--contingencies", 240)


def test_advice_cures_what_a_cap_leaves(document):
    settings = {"contingency_caps_mw": {str(index): 1 for index in range(30, 130, 5)}}
    errors, [(_, row)] = verify_advice("generated", document, None, settings)
    assert errors == []
    assert 0 < row["cured by the advice"] < row["overloads left"]
    alarms = compute_table(document, settings=settings).details["alarms"]
    assert any("MW above its limit; " in alarm["detail"] for alarm in alarms)


def test_generated_groups_are_secure_or_alarmed(document):
    errors, [(_, row)] = verify_groups("generated", document, None)
    assert errors == []
    assert row["verified"] >= 4


def test_naming_a_large_group_secures_it(document):
    busbar = next(item["contingencies"] for item in document["groups"] if "Busbar" in item["name"])
    # Both circuits of two corridors into one zone.
    case = [*busbar[:3], busbar[2] + 1]
    grid = Grid(document)

    def is_secure(groups):
        entry = compute_table(document | {"groups": groups}).compute_entry(case)
        return Outage(grid, case).is_secure(grid.compute_bus_shed_mw(entry))

    assert not is_secure([])
    assert is_secure([{"name": "Two corridors", "contingencies": case}])
