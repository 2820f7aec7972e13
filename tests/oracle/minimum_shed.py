"""The least-cost shed, as a linear program over continuous amounts at each bus."""

import numpy as np
from branch_margins import list_violations
from scipy import sparse
from scipy.optimize import linprog

MAX_ROUND_COUNT = 100
ROWS_PER_ROUND = 20
TOLERANCE_MW = 1e-2
MIN_RELIEF = 0.05
INFEASIBLE_STATUS = 2


def _solve_program(*arguments, **options):
    """The simplex method can end with no verdict on a nearly infeasible program."""
    result = linprog(*arguments, **options, method="highs")
    if result.success or result.status == INFEASIBLE_STATUS:
        return result
    return linprog(*arguments, **options, method="highs-ipm")


def compute_minimum_shed_mw(outage, zone_costs, bound_share=1.0, forced_feeders=()):
    """Return the MW by bus of the cheapest shed that secures the grid, or None if there is none.

    The shed uses at most bound_share of the safe surplus. Beyond the deficit, a bus counts for a
    branch only if it relieves it by MIN_RELIEF / bound_share. Each branch keeps its margin. A
    constraint is added once a solution violates it.
    """
    grid = outage.grid
    lower_mw = grid.compute_bus_shed_mw(np.array(forced_feeders, dtype=int))
    upper_mw = np.maximum(grid.sum_by_bus(grid.load_mw * grid.is_sheddable), lower_mw)
    buses = np.flatnonzero((upper_mw > 0) & outage.is_main_island)
    costs = np.asarray(zone_costs)[grid.bus_zones[buses]]

    deficit_mw = max(0, outage.compute_loss_mw() - grid.base.headroom_mw)
    max_shed_mw = outage.compute_loss_mw() + bound_share * outage.compute_max_surplus_mw()
    # The variables are each bus's shed for the balance, and then its further shed for branches.
    ones, zeros = np.ones(len(buses)), np.zeros(len(buses))
    free_mw, balance_mw = (upper_mw - lower_mw)[buses], max(0, deficit_mw - lower_mw.sum())
    bus_rows = sparse.hstack([sparse.identity(len(buses))] * 2)
    rows = [
        (np.append(-ones, zeros), -balance_mw),
        (np.append(ones, zeros), balance_mw),
        (np.append(ones, ones), max_shed_mw - lower_mw.sum()),
    ]
    values_mw, shed_mw = np.append(zeros, zeros), lower_mw.astype(float)
    for _ in range(MAX_ROUND_COUNT):
        violations = [item for item in list_violations(outage, shed_mw) if item[2] > TOLERANCE_MW]
        if not violations and shed_mw.sum() >= deficit_mw - TOLERANCE_MW:
            return shed_mw
        for branch, direction, excess_mw in violations[:ROWS_PER_ROUND]:
            effects = direction * outage.compute_sensitivities(branch)[buses]
            is_useless = (effects < 0) & (effects > -MIN_RELIEF / bound_share)
            row = np.append(effects, np.where(is_useless, 0, effects))
            rows.append((row, row @ values_mw - excess_mw))
        matrix, bounds_mw = map(np.array, zip(*rows, strict=True))
        result = _solve_program(
            np.tile(costs, 2), sparse.vstack([matrix, bus_rows]), np.append(bounds_mw, free_mw)
        )
        if result.status == INFEASIBLE_STATUS:
            return None
        assert result.success, result.message
        values_mw = result.x
        shed_mw[buses] = lower_mw[buses] + bus_rows @ values_mw
    raise AssertionError(f"the linear program did not converge in {MAX_ROUND_COUNT} rounds")
