"""The safe import of one state by bisection, implemented from docs/reference/study.md alone."""

import copy

import numpy as np
from branch_margins import list_violations
from minimum_shed import compute_minimum_shed_mw
from reference_physics import Grid, Outage
from scipy.optimize import brentq

TOLERANCE_MW = 1.0
SCAN_STEP_COUNT = 16


def _share_change_mw(weights, output_mw, max_mw, change_mw):
    """Return each unit's step: in proportion to its weight, from 0 up to its max_mw."""

    def compute_steps(factor):
        return (np.clip(output_mw + factor * weights, 0, max_mw) - output_mw) * (weights > 0)

    bound = max_mw.max() / weights[weights > 0].min()
    if abs(compute_steps(np.sign(change_mw) * bound).sum()) <= abs(change_mw):
        return compute_steps(np.sign(change_mw) * bound)
    return compute_steps(brentq(lambda x: compute_steps(x).sum() - change_mw, -bound, bound))


def make_state(document, group_loads_mw, unit_outputs_mw):
    """group_loads_mw pairs a mask of feeders with their load; unit_outputs_mw is by unit."""
    state = copy.deepcopy(document)
    load_mw = np.array([feeder["load_mw"] for feeder in state["feeders"]])
    for is_member, group_mw in group_loads_mw:
        load_mw[is_member] *= group_mw / load_mw[is_member].sum()
    for feeder, feeder_mw in zip(state["feeders"], load_mw, strict=True):
        feeder["load_mw"] = float(feeder_mw)
    units = state["generators"]
    for index, output_mw in unit_outputs_mw.items():
        units[index] |= {"output_mw": output_mw, "is_in_service": output_mw != 0}
    output_mw = np.array([unit["output_mw"] * unit["is_in_service"] for unit in units])
    is_free = [i not in unit_outputs_mw and not u["is_interconnector"] for i, u in enumerate(units)]
    max_mw = np.maximum([unit["capacity_mw"] for unit in units], output_mw)
    rest_mw = load_mw.sum() - output_mw.sum()
    output_mw += _share_change_mw(output_mw * is_free, output_mw, max_mw, rest_mw)
    assert abs(output_mw.sum() - load_mw.sum()) < 0.1, "the free units cannot balance the state"
    for unit, unit_mw in zip(units, output_mw, strict=True):
        unit["output_mw"] = float(unit_mw)
    return state


class Transfer:
    """A state at any import into some buses, or over the interconnectors if is_inside is None."""

    def __init__(self, state, is_inside=None):
        self.state = state
        grid = Grid(state)
        units, self.output_mw = grid.generators, grid.setpoint_mw
        self.max_mw = np.maximum(units["capacity_mw"], self.output_mw)
        weights = units["participation"] * units["is_in_service"] * ~units["is_interconnector"]
        if is_inside is None:
            self.sources, self.sinks = self.output_mw * units["is_interconnector"], weights
            self.present_mw = self.sources.sum()
        else:
            has_unit = is_inside[units["bus"]]
            self.sources, self.sinks = weights * ~has_unit, weights * has_unit
            inside_mw = grid.load_mw[is_inside[grid.feeders["bus"]]].sum()
            self.present_mw = inside_mw - self.output_mw[has_unit].sum()
        room_mw = self.max_mw - self.output_mw
        rise_mw = min(room_mw[self.sources > 0].sum(), self.output_mw[self.sinks > 0].sum())
        fall_mw = min(room_mw[self.sinks > 0].sum(), self.output_mw[self.sources > 0].sum())
        self.range_mw = max(0, self.present_mw - fall_mw), self.present_mw + rise_mw

    def make_grid(self, import_mw):
        change_mw = import_mw - self.present_mw
        output_mw = self.output_mw.copy()
        output_mw += _share_change_mw(self.sources, self.output_mw, self.max_mw, change_mw)
        output_mw += _share_change_mw(self.sinks, self.output_mw, self.max_mw, -change_mw)
        pairs = zip(self.state["generators"], output_mw, strict=True)
        return Grid(self.state | {"generators": [u | {"output_mw": mw} for u, mw in pairs]})

    def is_secure(self, import_mw, surplus_share):
        """Each single may shed any amount at each bus, up to that share of the safe surplus.

        With a share of 0 it sheds nothing. With 1, no table can secure a higher import.
        """
        grid = self.make_grid(import_mw)
        if grid.base.compute_loading() > 1:
            return False
        no_shed_mw, costs = np.zeros(grid.bus_count), np.ones(grid.bus_zones.max() + 1)
        for index, contingency in enumerate(grid.contingencies):
            if not grid.find_statuses(())[contingency["kind"] != "line"][contingency["element"]]:
                continue
            outage = Outage(grid, (index,))
            needs_shed = outage.compute_loss_mw() > grid.base.headroom_mw
            if (needs_shed or list_violations(outage, no_shed_mw)) and not (
                surplus_share and compute_minimum_shed_mw(outage, costs, surplus_share) is not None
            ):
                return False
        return True

    def find_limit_mw(self, surplus_share):
        """Return None if no import is secure."""
        insecure_mw = self.range_mw[1]
        for secure_mw in np.linspace(*self.range_mw, SCAN_STEP_COUNT + 1)[::-1]:
            if self.is_secure(secure_mw, surplus_share):
                break
            insecure_mw = secure_mw
        else:
            return None
        while insecure_mw - secure_mw > TOLERANCE_MW:
            middle_mw = (secure_mw + insecure_mw) / 2
            if self.is_secure(middle_mw, surplus_share):
                secure_mw = middle_mw
            else:
                insecure_mw = middle_mw
        return secure_mw
