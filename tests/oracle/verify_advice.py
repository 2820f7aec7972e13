#!/usr/bin/python3
"""Checks the generator advice and the named groups. Exits with 1 if a table's claim is false."""

import sys

import grid_survey
import numpy as np
from product_tools import compute_table
from reference_physics import Grid, Outage
from scipy.optimize import linprog

TOLERANCE_MW = 0.1


class Redispatch:
    """The state after an outage and its shed, in which generating units may change their output."""

    def __init__(self, grid, case, entry):
        self.grid, self.outage = grid, Outage(grid, case)
        bus_shed_mw = grid.compute_bus_shed_mw(entry)
        self.flows_mw = self.outage.compute_flows_mw(bus_shed_mw)
        units = grid.generators
        output_mw = self._compute_outputs_mw(self.outage.compute_loss_mw() - bus_shed_mw.sum())
        is_free = self.outage.is_running & ~units["is_interconnector"]
        self.lower_mw = -np.maximum(0, output_mw) * is_free
        self.upper_mw = np.maximum(0, units["capacity_mw"] - output_mw) * is_free

    def _compute_outputs_mw(self, deficit_mw):
        units, output_mw = self.grid.generators, self.grid.setpoint_mw
        max_mw = np.maximum(units["capacity_mw"], output_mw)
        weights = units["participation"] * self.outage.is_running
        while abs(deficit_mw) > 1e-6 and weights.any():
            raised_mw = np.minimum(max_mw, output_mw + deficit_mw * weights / weights.sum())
            deficit_mw -= (raised_mw - output_mw).sum()
            output_mw, weights = raised_mw, weights * (raised_mw < max_mw)
        return output_mw

    def _compute_flows_mw(self, changes_mw):
        buses_mw = np.bincount(self.grid.generators["bus"], changes_mw, self.grid.bus_count)
        compute_linear_mw = self.outage.compute_flows_mw
        return self.flows_mw + compute_linear_mw(buses_mw, False) - compute_linear_mw(0.0, False)

    def is_cure(self, changes_mw):
        return bool(
            abs(changes_mw.sum()) < TOLERANCE_MW
            and (changes_mw > self.lower_mw - TOLERANCE_MW).all()
            and (changes_mw < self.upper_mw + TOLERANCE_MW).all()
            and (abs(self._compute_flows_mw(changes_mw)) < self.grid.rating_mw + TOLERANCE_MW).all()
        )

    def compute_min_change_mw(self, fraction):
        """Return the least MW moved that keeps every branch within the fraction, or None."""
        limits_mw = fraction * self.grid.rating_mw
        bounds = [(0, value) for value in np.concatenate([self.upper_mw, -self.lower_mw])]
        signs = np.repeat([1, -1], len(self.upper_mw))
        rows, rooms_mw = [0 * signs], [0]
        while True:
            result = linprog(abs(signs), rows, rooms_mw, [signs], [0], bounds)
            if not result.success:
                return None
            flows_mw = self._compute_flows_mw(np.subtract(*np.split(result.x, 2)))
            branch = np.argmax(abs(flows_mw) - limits_mw)
            if abs(flows_mw[branch]) < limits_mw[branch] + TOLERANCE_MW:
                return result.fun / 2
            sign = np.sign(flows_mw[branch])
            factors = self.outage.compute_sensitivities(branch)[self.grid.generators["bus"]]
            rows.append(sign * signs * np.tile(factors, 2))
            rooms_mw.append(limits_mw[branch] - sign * self.flows_mw[branch])


def verify_advice(name, document, _options, settings=None):
    """Advice cures and is about the smallest that does, and is missing only where none exists."""
    table = compute_table(document, settings=settings)
    details = table.details
    if limits_mw := details["ac"]["branch_limits_mw"]:
        pairs = zip(document["branches"], limits_mw, strict=True)
        document = document | {
            "branches": [item | {"emergency_rating_mw": mw} for item, mw in pairs]
        }
    grid = Grid(document, table=table)
    entries = [((index,), item) for index, item in enumerate(details["contingencies"])]
    entries += [(tuple(group["contingencies"]), group["entry"]) for group in details["groups"]]
    # This DC model cannot reproduce an overload that the AC check has found.
    ac_shortfalls_mw = {
        (index,): item.get("shortfall_mw") or None
        for index, item in enumerate(details["ac"]["singles"])
    }
    entries = [item for item in entries if item[1]["shortfall_mw"] != ac_shortfalls_mw.get(item[0])]
    cases = [(grid, case, item["generator_changes"]) for case, item in entries if item["overloads"]]
    if details["base_overloads"]:
        cases.append((Grid(document), (), details["base_generator_changes"]))
    errors, totals_mw = [], []
    for state, case, changes in cases:
        redispatch = Redispatch(state, case, table.compute_entry(case))
        changes_mw = np.zeros(len(redispatch.upper_mw))
        for change in changes:
            changes_mw[change["generator"]] = change["change_mw"]
        min_mw = redispatch.compute_min_change_mw(0.97)
        if changes:
            totals_mw.append(abs(changes_mw).sum() / 2)
            if not redispatch.is_cure(changes_mw):
                errors.append(f"{name}: the advice for {case} is no cure")
            if min_mw is not None and totals_mw[-1] > 1.01 * min_mw + 1:
                errors.append(f"{name}: {case} moves {totals_mw[-1]:.0f} MW, not {min_mw:.0f}")
        elif min_mw:
            errors.append(f"{name}: {case} has no advice, although {min_mw:.0f} MW cure it")
    row = {
        "overloads left": len(cases),
        "cured by the advice": len(totals_mw),
        "largest change, MW": round(max(totals_mw, default=0)),
    }
    return errors, [("Generator advice", row)]


def add_busbar_groups(document):
    """Return the document with a group for each of the buses that have the most monitored lines."""
    members = {}
    for index, item in enumerate(document["contingencies"]):
        for end in ("from_bus", "to_bus") if item["kind"] == "line" else ():
            members.setdefault(document["branches"][item["element"]][end], []).append(index)
    buses = sorted(
        (bus for bus in members if len(members[bus]) > 1), key=lambda b: -len(members[b])
    )
    groups = [{"name": f"Bus {bus}", "contingencies": members[bus][:8]} for bus in buses[:20]]
    return document | {"groups": groups}


def verify_groups(name, document, _options):
    """A verified group is secure in either order of its events, and no group sheds too much."""
    document = document if document.get("groups") else add_busbar_groups(document)
    table = compute_table(document)
    grid = Grid(document, table=table)
    errors, verified_count = [], 0
    for group in table.details["groups"]:
        case, is_verified = group["contingencies"], group["entry"]["insecurity"] == "none"
        verified_count += is_verified
        outage = Outage(grid, case)
        for entry in (table.compute_entry(case), table.compute_entry(case[::-1])):
            if is_verified and not outage.is_secure(grid.compute_bus_shed_mw(entry)):
                errors.append(f"{name}: group {case} is verified and insecure")
            shed_mw = grid.load_mw[entry].sum()
            if outage.compute_extremes_hz(grid.losses_mw[case].sum(), shed_mw)[1] > grid.max_hz:
                errors.append(f"{name}: group {case} causes over-frequency")
    row = {"groups": len(document["groups"]), "verified": verified_count}
    return errors, [("Named groups", row)]


if __name__ == "__main__":
    arguments = grid_survey.make_parser(__doc__).parse_args()
    sys.exit(grid_survey.run_checks((verify_advice, verify_groups), arguments))
