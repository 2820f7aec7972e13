"""The cheapest whole units and continuous shed for one line, from docs/arming.md alone.

The program is linearized around its last solution, since a tripped unit takes its governor with it
and changes the margins. Every result has passed a power flow of its own units.
"""

from dataclasses import dataclass

import numpy as np
from branch_margins import MIN_LOADING, compute_drift_margin_mw
from entry_rule import Table
from minimum_shed import MIN_RELIEF
from reference_physics import Grid, Outage
from scipy.optimize import Bounds, LinearConstraint, brentq, milp

HEADROOM_SHARE = 0.5
MAX_OUTPUT_GROWTH = 1.03
LARGE_RELIEF_LOAD_SHARE = 0.05
LARGE_RELIEF_OVERLOAD_MULTIPLE = 10
TOLERANCE_MW = 0.05
MAX_INTEGER_ROUND_COUNT = 10
MAX_LINEAR_ROUND_COUNT = 25
ROWS_PER_ROUND = 20
TIME_LIMIT_S = 3


@dataclass(frozen=True)
class Optimum:
    units: tuple[int, ...]
    bus_shed_mw: np.ndarray
    cost: float


class UnitBounds:
    """What the programs of all lines share. The grid must have the table's branch limits."""

    def __init__(self, grid: Grid, table: Table) -> None:
        self.grid = grid
        generators, frequency = grid.generators, grid.frequency
        costs = {item["generator"]: item["cost"] for item in grid.document["trippable_units"]}
        self.units = np.array([unit for unit in sorted(costs) if grid.setpoint_mw[unit] > 0.1])
        self.output_mw = grid.setpoint_mw[self.units]
        self.unit_costs = self.output_mw * [costs[unit] for unit in self.units]
        capacity_mw = generators["capacity_mw"][self.units]
        self.max_output_mw = capacity_mw.clip(self.output_mw, MAX_OUTPUT_GROWTH * self.output_mw)
        self.headroom_mw = table.details["balance_headroom_mw"]
        self.loss_mw = self.output_mw + self.headroom_mw * self._compute_response_shares()
        self.surplus_mw = table.details["safe_surplus_mw"]
        first_stage_hz = frequency["underfrequency_stages_hz"][0]
        self.stage_mw = brentq(
            lambda mw: grid.base.compute_extremes_hz(mw, 0)[0] - first_stage_hz,
            0,
            grid.load_mw.sum(),
            rtol=1e-3,
        )
        sheddable_mw = grid.sum_by_bus(grid.load_mw * grid.is_sheddable)
        self.buses = np.flatnonzero(sheddable_mw > 0)
        self.sheddable_mw = sheddable_mw[self.buses]
        self.bus_costs = np.asarray(table.details["zone_costs"])[grid.bus_zones]
        substations = np.array([bus["substation"] for bus in grid.document["buses"]])
        self.substations = substations[np.append(self.buses, generators["bus"][self.units])]

    def _compute_response_shares(self) -> np.ndarray:
        """Return each unit's largest share of the inertia and of the governors' response."""
        grid, generators = self.grid, self.grid.generators
        inertia = generators["inertia_mw_s"] * generators["is_in_service"]
        is_governed = generators["is_in_service"] & (generators["participation"] > 0)
        reserve_mw = np.maximum(0, generators["capacity_mw"] - grid.setpoint_mw) * is_governed
        shares = inertia / inertia.sum()
        for drop_pu in np.linspace(1e-6, 0.03, 5):
            demand_mw = generators["capacity_mw"] * drop_pu / grid.frequency["droop_pu"]
            response_mw = np.minimum(demand_mw, reserve_mw)
            shares = np.maximum(shares, response_mw / max(response_mw.sum(), 1e-9))
        return shares[self.units]


class UnitProgram:
    """The variables are the MW at each bus, and then the trip of each unit."""

    def __init__(self, bounds: UnitBounds, line: int) -> None:
        self.bounds, self.line, self.split = bounds, line, len(bounds.buses)
        grid = bounds.grid
        self.costs = np.append(bounds.bus_costs[bounds.buses], bounds.unit_costs)
        self.branches: set[tuple[int, float]] = set()
        self.outages: dict[tuple[int, ...], Outage] = {}
        overload_mw = np.max(np.abs(self._get_outage(()).compute_flows_mw()) - grid.rating_mw)
        max_relief_mw = max(
            LARGE_RELIEF_LOAD_SHARE * grid.load_mw.sum(),
            LARGE_RELIEF_OVERLOAD_MULTIPLE * overload_mw,
        )
        ones = np.ones(self.split)
        self.deficit_row = np.append(-ones, bounds.loss_mw)
        self.surplus_row = np.append(ones, -bounds.output_mw)
        self.rows = [
            (self.deficit_row, HEADROOM_SHARE * bounds.headroom_mw),
            (self.surplus_row, bounds.surplus_mw),
            (self.surplus_row, max_relief_mw),
            (np.append(0 * ones, bounds.max_output_mw), grid.document["max_generation_trip_mw"]),
        ]

    def _get_outage(self, units: tuple[int, ...]) -> Outage:
        if units not in self.outages:
            self.outages[units] = Outage(self.bounds.grid, (self.line,), units)
        return self.outages[units]

    def _split_point(self, point: np.ndarray) -> tuple[tuple[int, ...], np.ndarray]:
        bus_shed_mw = np.zeros(self.bounds.grid.bus_count)
        bus_shed_mw[self.bounds.buses] = point[: self.split]
        return tuple(self.bounds.units[point[self.split :] > 0.5].tolist()), bus_shed_mw

    def _add_failure_rows(self, point: np.ndarray) -> None:
        """Bound the surplus if a plant stays connected, and the deficit if a substation does."""
        bounds = self.bounds
        is_unit = np.arange(len(point)) >= self.split
        for substation in np.unique(bounds.substations[point > TOLERANCE_MW]):
            acts = bounds.substations != substation
            for row, bound in (
                (self.surplus_row * (acts | ~is_unit), bounds.surplus_mw),
                (self.deficit_row * acts, bounds.stage_mw),
            ):
                if row @ point > bound + TOLERANCE_MW and point[self.split :].any():
                    self.rows.append((row, bound))

    def _linearize(self, point: np.ndarray) -> tuple[list[tuple[np.ndarray, float]], bool]:
        """Return the rows around the point, and whether it satisfies them."""
        bounds, grid = self.bounds, self.bounds.grid
        units, bus_shed_mw = self._split_point(point)
        outage = self._get_outage(units)
        flows_mw = np.array([outage.compute_flows_mw(bus_shed_mw, flag) for flag in (False, True)])

        def compute_excess_mw(branch: int, direction: float) -> float:
            margin_mw = compute_drift_margin_mw(outage, branch, bus_shed_mw)
            return (direction * flows_mw[:, branch]).max() + margin_mw - grid.rating_mw[branch]

        loadings = np.abs(flows_mw).max(axis=0) / grid.rating_mw
        loaded = np.argsort(-loadings)[: np.count_nonzero(loadings > MIN_LOADING)]
        flows = ((branch, np.sign(flows_mw[0, branch])) for branch in loaded)
        violated = [flow for flow in flows if compute_excess_mw(*flow) > TOLERANCE_MW]
        self.branches.update(violated[:ROWS_PER_ROUND])
        self._add_failure_rows(point)
        rows = list(self.rows)
        for branch, direction in sorted(self.branches):
            effects = direction * outage.compute_sensitivities(branch)
            load_effects = effects[bounds.buses]
            load_effects[(load_effects < 0) & (load_effects > -MIN_RELIEF)] = 0
            unit_effects = -bounds.output_mw * effects[grid.generators["bus"][bounds.units]]
            row = np.append(load_effects, unit_effects)
            rows.append((row, row @ point - compute_excess_mw(branch, direction)))
        return rows, all(row @ point <= bound + TOLERANCE_MW for row, bound in rows)

    def _solve(self, rows: list, trips: np.ndarray | None) -> np.ndarray | None:
        """trips fixes the units; None leaves them to the integer program."""
        matrix, upper = map(np.array, zip(*rows, strict=True))
        free = np.zeros(len(self.bounds.units))
        result = milp(
            self.costs,
            constraints=LinearConstraint(matrix, -np.inf, upper),
            bounds=Bounds(
                np.append(np.zeros(self.split), free if trips is None else trips),
                np.append(self.bounds.sheddable_mw, free + 1 if trips is None else trips),
            ),
            integrality=(np.arange(len(self.costs)) >= self.split) * (trips is None),
            options={"time_limit": TIME_LIMIT_S, "mip_rel_gap": 0.005},
        )
        if result.x is None:
            return None
        return np.append(result.x[: self.split], result.x[self.split :].round())

    def solve_with_units(self, units: tuple[int, ...]) -> Optimum | None:
        trips = np.isin(self.bounds.units, units).astype(float)
        point = np.append(np.zeros(self.split), trips)
        for _ in range(MAX_LINEAR_ROUND_COUNT):
            rows, is_feasible = self._linearize(point)
            if is_feasible:
                return Optimum(*self._split_point(point), self.costs @ point)
            if (point := self._solve(rows, trips)) is None:
                break
        return None

    def solve(self) -> Optimum | None:
        """Return the best solution that the rounds have found, or None if there is none."""
        optima = {(): self.solve_with_units(())}
        point = np.zeros(len(self.costs))
        for _ in range(MAX_INTEGER_ROUND_COUNT):
            rows, is_feasible = self._linearize(point)
            if is_feasible or (point := self._solve(rows, None)) is None:
                break
            units = self._split_point(point)[0]
            if units in optima and optima[units]:
                break
            optima[units] = self.solve_with_units(units)
        return min(filter(None, optima.values()), key=lambda item: item.cost, default=None)
