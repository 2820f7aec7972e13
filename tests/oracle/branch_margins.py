"""The margin of a branch, implemented from docs/arming.md alone."""

import numpy as np

ZONE_DRIFT = 0.012
FEEDER_DRIFT = ZONE_DRIFT * 2 / 3
MAX_CHANGE_NORM = 2.5
#: No margin is computed for a less loaded branch. That can only lower a minimum shed.
MIN_LOADING = 0.75


def _maximize_change_mw(zone_changes_mw, feeder_norm_mw):
    """The largest zones are at their extremes, and the others change in proportion to effect."""
    changes_mw = np.append(np.sort(np.abs(zone_changes_mw))[::-1], 0)
    for count in range(len(changes_mw)):
        norm_mw = np.hypot(np.linalg.norm(changes_mw[count:]), feeder_norm_mw)
        rest = np.sqrt(MAX_CHANGE_NORM**2 - count)
        if rest * changes_mw[count] <= norm_mw:
            break
    return changes_mw[:count].sum() + rest * norm_mw


def compute_drift_margin_mw(outage, branch, bus_shed_mw):
    grid = outage.grid
    sensitivities = outage.compute_sensitivities(branch)
    following_mw = grid.setpoint_mw * outage.is_running * ~grid.generators["is_interconnector"]
    dispatch_effect = sensitivities[grid.generators["bus"]] @ following_mw / grid.load_mw.sum()
    bus_changes_mw = dispatch_effect * outage.bus_load_mw
    bus_changes_mw -= sensitivities * (outage.bus_load_mw - bus_shed_mw)
    margin_mw = _maximize_change_mw(
        ZONE_DRIFT * np.bincount(grid.bus_zones, bus_changes_mw),
        FEEDER_DRIFT * np.linalg.norm(sensitivities[grid.feeders["bus"]] * grid.load_mw),
    )
    return max(margin_mw, ZONE_DRIFT * grid.rating_mw[branch])


def list_violations(outage, bus_shed_mw, gap=0.0):
    """Return (branch, direction, MW) for each flow above its limit less gap times its rating.

    The largest loading comes first.
    """
    rating_mw = outage.grid.rating_mw
    flow_mw = outage.compute_flows_mw(bus_shed_mw, limits_governors=False)
    directions = np.sign(flow_mw)
    worst_mw = np.abs(flow_mw) + np.maximum(0, directions * outage.capacity_effect_mw)
    loadings = worst_mw / rating_mw
    violations = []
    for branch in np.argsort(-loadings)[: np.count_nonzero(loadings > MIN_LOADING)]:
        margin_mw = compute_drift_margin_mw(outage, branch, bus_shed_mw)
        excess_mw = worst_mw[branch] + margin_mw - (1 - gap) * rating_mw[branch]
        if excess_mw > 0:
            violations.append((branch, directions[branch], excess_mw))
    return violations
