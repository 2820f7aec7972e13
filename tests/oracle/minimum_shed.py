"""The least-cost shed, as a linear program over continuous amounts at each bus."""

from functools import cache

import numpy as np
from scipy.optimize import linprog

MAX_ROUND_COUNT = 100
ROWS_PER_ROUND = 20
TOLERANCE_MW = 1e-3
#: Drift is ignored on less loaded branches. That can only lower the minimum.
MIN_DRIFT_LOADING = 0.85
INFEASIBLE_STATUS = 2


def _solve_program(*arguments, **options):
    """The simplex method can end with no verdict on a nearly infeasible program."""
    result = linprog(*arguments, **options, method="highs")
    if result.success or result.status == INFEASIBLE_STATUS:
        return result
    return linprog(*arguments, **options, method="highs-ipm")


def _list_violated_rows(outage, get_sensitivities, shed_mw, zone_drift):
    """Return (coefficients by bus, bound in MW) of the constraints that shed_mw violates most."""
    grid = outage.grid
    flow_mw = outage.compute_flows_mw(shed_mw)
    loadings = np.abs(flow_mw) / grid.rating_mw
    rows = []
    for branch in np.argsort(-loadings):
        if loadings[branch] <= (MIN_DRIFT_LOADING if zone_drift else 1):
            break
        sensitivities = get_sensitivities(branch)
        zone_flows_mw = np.bincount(grid.bus_zones, sensitivities * (outage.bus_load_mw - shed_mw))
        zone = np.abs(zone_flows_mw).argmax()
        drift_mw = zone_drift * zone_flows_mw[zone]
        excess_mw = abs(flow_mw[branch]) + abs(drift_mw) - grid.rating_mw[branch]
        if excess_mw > TOLERANCE_MW:
            # Load that is shed no longer drifts.
            drift_scales = zone_drift * np.sign(drift_mw) * (grid.bus_zones == zone)
            coefficients = (np.sign(flow_mw[branch]) - drift_scales) * sensitivities
            rows.append((coefficients, coefficients @ shed_mw - excess_mw))
        if len(rows) == ROWS_PER_ROUND:
            break
    return rows


def compute_minimum_shed_mw(outage, zone_costs, limit_hz, zone_drift=0.0, forced_feeders=()):
    """Return the MW of the cheapest shed that secures the grid, or None if there is none.

    Each branch must stay within its rating when the load of any one zone rises or falls by the
    fraction zone_drift. A constraint is added once a solution violates it.
    """
    grid = outage.grid
    lower_mw = grid.compute_bus_shed_mw(np.array(forced_feeders, dtype=int))
    upper_mw = np.maximum(grid.sum_by_bus(grid.load_mw * grid.is_sheddable), lower_mw)
    buses = np.flatnonzero(upper_mw > 0)
    costs = np.asarray(zone_costs)[grid.bus_zones[buses]]
    ranges_mw = np.column_stack([lower_mw[buses], upper_mw[buses]])
    get_sensitivities = cache(outage.compute_sensitivities)

    deficit_mw = outage.compute_loss_mw() - outage.compute_headroom_mw(limit_hz)
    rows = [(-1.0 * outage.is_main_island, -deficit_mw)]
    shed_mw = lower_mw.astype(float)
    for _ in range(MAX_ROUND_COUNT):
        violated = _list_violated_rows(outage, get_sensitivities, shed_mw, zone_drift)
        if not violated and shed_mw[outage.is_main_island].sum() >= deficit_mw - TOLERANCE_MW:
            return shed_mw.sum()
        rows += violated
        matrix, bounds_mw = map(np.array, zip(*rows, strict=True))
        result = _solve_program(costs, matrix[:, buses], bounds_mw, bounds=ranges_mw)
        if result.status == INFEASIBLE_STATUS:
            return None
        assert result.success, result.message
        shed_mw[buses] = result.x
    raise AssertionError(f"the linear program did not converge in {MAX_ROUND_COUNT} rounds")
