"""The least-cost shed, as a linear program over continuous amounts at each bus."""

from functools import cache

import numpy as np
from scipy.optimize import linprog

MAX_ROUND_COUNT = 100
ROWS_PER_ROUND = 20


@cache
def compute_arming_limits_mw(grid, margin_percent):
    """Return each branch's rating less the margin that docs/arming.md gives it."""
    base = grid.base
    base_mw = base.compute_flows_mw()
    zone_flows_mw = [
        base.compute_flows_mw(base.bus_load_mw * (grid.bus_zones == zone)) - base_mw
        for zone in np.unique(grid.bus_zones)
    ]
    exposure = np.clip(np.linalg.norm(zone_flows_mw, axis=0) / grid.rating_mw, 1, 5)
    limit_mw = grid.rating_mw * (1 - exposure * margin_percent / 100)
    return np.maximum(limit_mw, np.abs(base_mw) + 0.005 * grid.rating_mw)


def compute_minimum_shed_mw(outage, zone_costs, limit_mw, limit_hz, forced_feeders=()):
    """Return the MW of the cheapest shed that meets both limits, or None if there is none.

    A branch's constraint is added once a solution violates it.
    """
    grid = outage.grid
    lower_mw = grid.compute_bus_shed_mw(np.array(forced_feeders, dtype=int))
    upper_mw = np.maximum(grid.sum_by_bus(grid.load_mw * grid.is_sheddable), lower_mw)
    buses = np.flatnonzero(upper_mw > 0)
    costs = np.asarray(zone_costs)[grid.bus_zones[buses]]
    unshed_flow_mw = outage.compute_flows_mw()

    rows = [-1.0 * outage.is_main_island[buses]]
    bounds_mw = [outage.compute_headroom_mw(limit_hz) - outage.compute_loss_mw()]
    shed_mw = lower_mw.astype(float)
    for _ in range(MAX_ROUND_COUNT):
        flow_mw = outage.compute_flows_mw(shed_mw)
        excess_mw = np.abs(flow_mw) - limit_mw
        violated = [
            index for index in np.argsort(-excess_mw)[:ROWS_PER_ROUND] if excess_mw[index] > 1e-3
        ]
        if not violated and rows[0] @ shed_mw[buses] <= bounds_mw[0] + 1e-3:
            return shed_mw.sum()
        for branch in violated:
            direction = np.sign(flow_mw[branch])
            rows.append(direction * outage.compute_sensitivities(branch)[buses])
            bounds_mw.append(limit_mw[branch] - direction * unshed_flow_mw[branch])
        ranges_mw = np.column_stack([lower_mw[buses], upper_mw[buses]])
        result = linprog(costs, np.array(rows), bounds_mw, bounds=ranges_mw, method="highs")
        if result.status == 2:
            return None
        assert result.success, result.message
        shed_mw[buses] = result.x
    raise AssertionError(f"the linear program did not converge in {MAX_ROUND_COUNT} rounds")
