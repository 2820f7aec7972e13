"""DC power flow and frequency response, implemented from docs/reference/grids.md alone."""

from functools import cached_property

import numpy as np
from scipy import sparse
from scipy.integrate import odeint
from scipy.optimize import brentq
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

SHED_DELAY_S = 0.15
RESPONSE_TIMES_S = np.append(np.linspace(0, 30, 601), np.linspace(35, 300, 54))
MAX_FREQUENCY_RATIO = 1.03


def _to_columns(records):
    keys = set(records[0]).intersection(*records)
    return {key: np.array([record[key] for record in records]) for key in keys}


class Grid:
    """A grid file with one island, at one load level, dispatched as the simulator does.

    With a table, a branch that is overloaded already has the limit that the table states for it.
    """

    def __init__(self, document, load_scale=1.0, table=None):
        self.document = document
        self.frequency = document["frequency"]
        self.contingencies = document["contingencies"]
        self.bus_count = len(document["buses"])
        self.branches = _to_columns(document["branches"])
        self.generators = _to_columns(document["generators"])
        self.feeders = _to_columns(document["feeders"])
        substation_zones = _to_columns(document["substations"])["zone"]
        self.bus_zones = substation_zones[_to_columns(document["buses"])["substation"]]
        self.load_mw = self.feeders["load_mw"] * load_scale
        self.is_sheddable = (self.load_mw > 0) & ~self.feeders["is_protected"]
        self.setpoint_mw = self.compute_setpoints_mw(self.load_mw)
        rating_mw = self.branches["emergency_rating_mw"]
        self.rating_mw = np.where(rating_mw > 0, rating_mw, np.inf)
        self.max_hz = MAX_FREQUENCY_RATIO * self.frequency["nominal_hz"]
        self.losses_mw = self.select_lost_values(self.setpoint_mw)
        self.base = Outage(self, ())
        for overload in table.details["base_overloads"] if table else ():
            self.rating_mw[overload["branch"]] = overload["limit_mw"]

    def find_statuses(self, contingencies, units=()):
        """Return which branches and which generators are in service after the outages."""
        is_closed = self.branches["is_in_service"].copy()
        is_running = self.generators["is_in_service"].copy()
        is_running[list(units)] = False
        for contingency in (self.contingencies[index] for index in contingencies):
            statuses = is_closed if contingency["kind"] == "line" else is_running
            statuses[contingency["element"]] = False
        return is_closed, is_running

    def select_lost_values(self, generator_values):
        """Return the value of each contingency's unit, and 0 for a line."""
        return np.array(
            [
                0 if item["kind"] == "line" else generator_values[item["element"]]
                for item in self.contingencies
            ]
        )

    def compute_setpoints_mw(self, load_mw):
        load_scale = load_mw.sum() / self.feeders["load_mw"].sum()
        scales = np.where(self.generators["is_interconnector"], 1, load_scale)
        setpoint_mw = self.generators["output_mw"] * scales * self.generators["is_in_service"]
        weights = self.generators["participation"] * self.generators["is_in_service"]
        return setpoint_mw + (load_mw.sum() - setpoint_mw.sum()) * weights / weights.sum()

    def sum_by_bus(self, feeder_mw):
        return np.bincount(self.feeders["bus"], feeder_mw, self.bus_count)

    def compute_bus_shed_mw(self, feeders):
        return np.bincount(self.feeders["bus"][feeders], self.load_mw[feeders], self.bus_count)


class Outage:
    """The grid with some contingencies' elements out and some units tripped, factored afresh."""

    def __init__(self, grid, contingencies, units=()):
        self.grid = grid
        is_closed, self.is_running = grid.find_statuses(contingencies, units)
        self._factor_network(is_closed)

        participation = self._sum_generators(grid.generators["participation"])
        island_participation = np.bincount(self.islands, participation)[self.islands]
        self.is_energized = island_participation > 0
        self.slack_shares = participation / np.where(self.is_energized, island_participation, 1)
        self.bus_load_mw = grid.sum_by_bus(grid.load_mw)
        self.injection_mw = self._sum_generators(grid.setpoint_mw) - self.bus_load_mw
        self.is_main_island = self.islands == np.bincount(self.islands).argmax()
        self._sensitivities = {}

    @property
    def splits_grid(self):
        return self.islands.max() > self.grid.base.islands.max()

    def _sum_generators(self, values):
        buses = self.grid.generators["bus"]
        return np.bincount(buses, values * self.is_running, self.grid.bus_count)

    def _factor_network(self, is_closed):
        branches = self.grid.branches
        rows = np.arange(len(is_closed))
        ends = np.concatenate([branches["from_bus"], branches["to_bus"]])
        self.incidence = sparse.csr_matrix(
            (np.concatenate([1.0 * is_closed, -1.0 * is_closed]), (np.tile(rows, 2), ends)),
            shape=(len(rows), self.grid.bus_count),
        )
        self.incidence.eliminate_zeros()
        self.susceptance = is_closed * self.grid.document["base_mva"] / branches["reactance_pu"]
        self.flow_matrix = sparse.diags(self.susceptance) @ self.incidence
        _, self.islands = connected_components(abs(self.incidence).T @ abs(self.incidence))
        references = np.unique(self.islands, return_index=True)[1]
        self.free_buses = np.setdiff1d(np.arange(self.grid.bus_count), references)
        matrix = (self.incidence.T @ self.flow_matrix).tocsc()
        self.factors = splu(matrix[self.free_buses][:, self.free_buses], permc_spec="MMD_AT_PLUS_A")

    def _solve(self, right_side):
        angles = np.zeros(self.grid.bus_count)
        angles[self.free_buses] = self.factors.solve(right_side[self.free_buses])
        return angles

    def _limit_governors_mw(self, deficit_mw, bus_shed_mw):
        """Return the change of each bus's injection when no unit exceeds its capacity."""
        units = self.grid.generators
        weights = units["participation"] * self.is_running * self.is_main_island[units["bus"]]
        reserves_mw = np.maximum(0, units["capacity_mw"] - self.grid.setpoint_mw) * (weights > 0)
        if deficit_mw <= 1e-6 or (deficit_mw * weights <= reserves_mw * weights.sum()).all():
            return 0
        changes_mw = -deficit_mw * self.slack_shares * self.is_main_island
        if reserves_mw.sum() <= deficit_mw:
            load_mw = self.grid.sum_by_bus(np.maximum(0, self.grid.load_mw)) - bus_shed_mw
            load_mw *= self.is_main_island
            changes_mw += (deficit_mw - reserves_mw.sum()) * load_mw / load_mw.sum()
            return changes_mw + self._sum_generators(reserves_mw)
        factor = brentq(
            lambda value: np.minimum(value * weights, reserves_mw).sum() - deficit_mw,
            0,
            deficit_mw / weights[weights > 0].min(),
        )
        return changes_mw + self._sum_generators(np.minimum(factor * weights, reserves_mw))

    @cached_property
    def capacity_effect_mw(self):
        """The change of each flow by the governors' limits, at the largest unshed deficit."""
        deficit_mw = min(self.compute_loss_mw(), self.grid.base.headroom_mw)
        changes_mw = np.zeros(self.grid.bus_count) + self._limit_governors_mw(deficit_mw, 0)
        return self.flow_matrix @ self._solve(changes_mw)

    def compute_flows_mw(self, bus_shed_mw=0.0, limits_governors=True):
        injection_mw = (self.injection_mw + bus_shed_mw) * self.is_energized
        deficit_mw = -injection_mw[self.is_main_island].sum()
        injection_mw -= self.slack_shares * np.bincount(self.islands, injection_mw)[self.islands]
        if limits_governors:
            injection_mw += self._limit_governors_mw(deficit_mw, bus_shed_mw)
        shift_mw = self.susceptance * self.grid.branches["phase_shift_rad"]
        shift_mw *= self.is_energized[self.grid.branches["from_bus"]]
        return self.flow_matrix @ self._solve(injection_mw + self.incidence.T @ shift_mw) - shift_mw

    def compute_loading(self, bus_shed_mw=0.0):
        return np.max(np.abs(self.compute_flows_mw(bus_shed_mw)) / self.grid.rating_mw)

    def compute_loading_at(self, connected_load_mw, setpoint_mw, limits_mw):
        """Return the highest loading with other loads, outputs and limits than the grid's."""
        injection_mw = self._sum_generators(setpoint_mw) - self.grid.sum_by_bus(connected_load_mw)
        return np.max(np.abs(self.compute_flows_mw(injection_mw - self.injection_mw)) / limits_mw)

    def compute_sensitivities(self, branch):
        """Return the change of the branch's flow for each MW that is shed at each bus."""
        if branch not in self._sensitivities:
            row = self._solve(self.flow_matrix[branch].toarray()[0])
            row -= np.bincount(self.islands, row * self.slack_shares)[self.islands]
            self._sensitivities[branch] = row * self.is_energized
        return self._sensitivities[branch]

    def compute_loss_mw(self):
        base = self.grid.base
        before_mw = base.injection_mw[base.is_main_island].sum()
        return before_mw - self.injection_mw[self.is_main_island].sum()

    def compute_extremes_hz(self, loss_mw, shed_mw):
        """Return the lowest and highest frequency, with the shed SHED_DELAY_S after the loss."""
        model, units = self.grid.frequency, self.grid.generators
        nominal_hz, fast = model["nominal_hz"], model["governor_fast_fraction"]
        is_connected = self.is_running & self.is_main_island[units["bus"]]
        inertia = 2 * units["inertia_mw_s"][is_connected].sum() / nominal_hz
        is_governed = is_connected & (units["participation"] > 0)
        capacity_mw, output_mw = (
            units["capacity_mw"][is_governed],
            self.grid.setpoint_mw[is_governed],
        )
        gains = capacity_mw / (model["droop_pu"] * nominal_hz)
        records = [self.grid.document["generators"][index] for index in np.flatnonzero(is_governed)]

        def get_stated(name, defaults):
            pairs = zip(records, defaults, strict=True)
            return np.array([record.get(name, default) for record, default in pairs])

        gains = get_stated("governor_gain_mw_per_hz", gains)
        min_mw = get_stated("governor_min_mw", 0 * capacity_mw)
        max_mw = np.minimum(capacity_mw, get_stated("governor_max_mw", capacity_mw))
        lower_mw, upper_mw = np.minimum(0, min_mw - output_mw), np.maximum(0, max_mw - output_mw)
        load_mw = self.bus_load_mw[self.is_main_island].sum() - shed_mw
        damping = model["load_damping_pu"] * load_mw / nominal_hz

        def compute_rates(state, _time_s, deficit_mw):
            drop_hz, lagged_hz = state
            demands_mw = gains * (fast * drop_hz + (1 - fast) * lagged_hz)
            governor_mw = np.minimum(np.maximum(demands_mw, lower_mw), upper_mw).sum()
            return (
                (deficit_mw - governor_mw - damping * drop_hz) / inertia,
                (drop_hz - lagged_hz) / model["governor_time_constant_s"],
            )

        start = odeint(compute_rates, (0, 0), (0, SHED_DELAY_S), (loss_mw,))[-1]
        states = odeint(compute_rates, start, RESPONSE_TIMES_S, (loss_mw - shed_mw,), atol=1e-6)
        return nominal_hz - max(0, states[:, 0].max()), nominal_hz - min(0, states[:, 0].min())

    @cached_property
    def headroom_mw(self):
        """The deficit that takes the frequency to the security limit."""
        limit_hz, load_mw = self.grid.frequency["security_limit_hz"], self.grid.load_mw.sum()
        return brentq(
            lambda mw: self.compute_extremes_hz(mw, 0)[0] - limit_hz, 0, load_mw, rtol=1e-4
        )

    def compute_max_surplus_mw(self):
        """Return the shed beyond the loss that takes the frequency to its upper limit."""
        loss_mw = self.compute_loss_mw()
        return brentq(
            lambda mw: self.compute_extremes_hz(loss_mw, loss_mw + mw)[1] - self.grid.max_hz,
            0,
            (self.grid.load_mw.sum() - loss_mw) * 0.9,
            rtol=1e-3,
        )

    def is_secure(self, bus_shed_mw):
        if self.compute_loading(bus_shed_mw) > 1 + 1e-9:
            return False
        shed_mw = bus_shed_mw[self.is_main_island].sum()
        min_hz, max_hz = self.compute_extremes_hz(self.compute_loss_mw(), shed_mw)
        first_stage_hz = self.grid.frequency["underfrequency_stages_hz"][0]
        return bool(first_stage_hz < min_hz and max_hz <= self.grid.max_hz)
