"""The safe import limit, against the reference physics of the grid at that import."""

import copy

import numpy as np
import pytest
from product_tools import compute_table, make_grid
from reference_physics import Grid, Outage
from scipy.optimize import brentq
from test_arming_oracle import SMALL_GRID, get_case_path


def scale_capacities(document, factor):
    for unit in document["generators"]:
        unit["capacity_mw"] *= factor if unit["is_interconnector"] else 1
    return document


def redispatch(document, import_mw):
    """Return the grid at another import, dispatched as docs/arming.md says."""
    grid = Grid(document)
    units, output_mw = grid.generators, grid.setpoint_mw
    is_link = units["is_interconnector"] & (output_mw > 0)
    max_mw = np.maximum(units["capacity_mw"], output_mw)

    def share_change(weights, change_mw):
        def compute_steps(factor):
            return (np.clip(output_mw + factor * weights, 0, max_mw) - output_mw) * (weights > 0)

        bound = max_mw.max() / weights[weights > 0].min()
        if abs(compute_steps(np.sign(change_mw) * bound).sum()) <= abs(change_mw):
            return compute_steps(np.sign(change_mw) * bound)
        return compute_steps(brentq(lambda x: compute_steps(x).sum() - change_mw, -bound, bound))

    change_mw = import_mw - output_mw[is_link].sum()
    weights = units["participation"] * units["is_in_service"] * ~units["is_interconnector"]
    steps_mw = share_change(output_mw * is_link, change_mw) + share_change(weights, -change_mw)
    result = copy.deepcopy(document)
    for unit, unit_mw in zip(result["generators"], output_mw + steps_mw, strict=True):
        unit["output_mw"] = float(unit_mw)
    return result


def list_insecure_cases(document):
    """Return the base case and the singles that the grid's own table leaves insecure."""
    grid, table = Grid(document), compute_table(document, "--dc-only")
    cases = [(), *((index,) for index in range(len(grid.contingencies)))]
    return [
        case
        for case in cases
        if not Outage(grid, case).is_secure(grid.compute_bus_shed_mw(table.compute_entry(case)))
    ]


def make_document(name):
    if name.startswith("case"):
        arguments = "--case", get_case_path(name), "--stressed", "--contingencies", 40
        return scale_capacities(make_grid(*arguments), 3)
    return scale_capacities(make_grid(*SMALL_GRID, "--seed", name), 10)


@pytest.mark.parametrize("name", ["1", "2", "case1354pegase"])
def test_base_case_and_singles_are_secure_at_the_limit_and_not_far_above(name):
    document = make_document(name)
    details = compute_table(document, "--dc-only", has_import_limit=True).details
    limit_mw = details["safe_import_limit_mw"]
    assert details["import_limit"]["is_secure"] and limit_mw >= details["import_mw"]
    for import_mw in (limit_mw, (limit_mw + details["import_mw"]) / 2):
        assert list_insecure_cases(redispatch(document, import_mw)) == []
    if details["import_limit"]["constraint"] != "generation":
        assert list_insecure_cases(redispatch(document, 1.15 * limit_mw)) != []
