"""Open bugs of the arming that need the reference physics. The README lists them."""

import copy
from itertools import combinations

import pytest
import verification
from known_bugs import check_known_bug, known_bug
from minimum_shed import compute_minimum_shed_mw
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage
from test_arming_oracle import get_case_path


@pytest.fixture(scope="module", name="stressed")
def make_stressed_case():
    document = make_grid("--case", get_case_path("case_ACTIVSg2000"), "--stressed")
    table = compute_table(document, "--dc-only")
    return Grid(document, table=table), table


@known_bug("an entry contains the entries of its members")
def test_combination_sheds_near_its_own_minimum(stressed):
    grid, table = stressed

    def is_wasteful(case):
        shed_mw = grid.load_mw[table.compute_entry(case)].sum()
        if shed_mw == 0 or table.is_alarmed(case):
            return False
        minimum_mw = compute_minimum_shed_mw(Outage(grid, case), table.details["zone_costs"])
        return minimum_mw is not None and shed_mw >= 3 * minimum_mw.sum()

    example = next(filter(is_wasteful, verification.draw_close_sets(grid, 400, seed=1)), None)
    check_known_bug(example is None, str(example))


@known_bug("a table has no time or room to correct every triple")
def test_triple_that_a_shed_can_secure_is_secured(stressed):
    grid, table = stressed

    def is_needlessly_insecure(case):
        if not table.is_alarmed(case) or any(map(table.is_alarmed, combinations(case, 2))):
            return False
        outage = Outage(grid, case)
        return (
            not outage.splits_grid
            and not outage.is_secure(grid.compute_bus_shed_mw(table.compute_entry(case)))
            and compute_minimum_shed_mw(outage, table.details["zone_costs"]) is not None
        )

    triples = verification.draw_random_sets(grid, 3, 2000, seed=1)
    example = next(filter(is_needlessly_insecure, triples), None)
    check_known_bug(example is None, str(example))


@known_bug("branch flows are verified for up to three contingencies")
def test_six_contingencies_are_secure_or_alarmed(stressed):
    grid, table = stressed[0], copy.copy(stressed[1])
    # The leader sheds withheld relief later, so it counts as shed.
    table.storm = None
    sets = verification.draw_random_sets(grid, 6, 2000, seed=1)
    loadings = verification.find_silent_overloads(grid, table, sets)
    check_known_bug(max(loadings.values(), default=0) <= 1, str(loadings))
