"""DC power flow and frequency response, implemented from docs/grids.md alone."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import splu

SHED_DELAY_S = 0.15
NADIR_TIMES_S = np.linspace(0, 40, 801)


def _to_columns(records):
    return {key: np.array([record[key] for record in records]) for key in records[0]}


class Grid:
    """A grid file with one island, at one load level, dispatched as the simulator does."""

    def __init__(self, document, load_scale=1.0):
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
        self.base = Outage(self, ())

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
    """The grid with some contingencies' elements out, factored afresh."""

    def __init__(self, grid, contingencies):
        self.grid = grid
        is_closed = grid.branches["is_in_service"].copy()
        self.is_running = grid.generators["is_in_service"].copy()
        for contingency in (grid.contingencies[index] for index in contingencies):
            statuses = is_closed if contingency["kind"] == "line" else self.is_running
            statuses[contingency["element"]] = False
        self._factor_network(is_closed)

        participation = self._sum_generators(grid.generators["participation"])
        island_participation = np.bincount(self.islands, participation)[self.islands]
        self.is_energized = island_participation > 0
        self.slack_shares = participation / np.where(self.is_energized, island_participation, 1)
        self.bus_load_mw = grid.sum_by_bus(grid.load_mw)
        self.injection_mw = self._sum_generators(grid.setpoint_mw) - self.bus_load_mw
        self.is_main_island = self.islands == np.bincount(self.islands).argmax()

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

    def compute_flows_mw(self, bus_shed_mw=0.0):
        injection_mw = (self.injection_mw + bus_shed_mw) * self.is_energized
        injection_mw -= self.slack_shares * np.bincount(self.islands, injection_mw)[self.islands]
        shift_mw = self.susceptance * self.grid.branches["phase_shift_rad"]
        shift_mw *= self.is_energized[self.grid.branches["from_bus"]]
        return self.flow_matrix @ self._solve(injection_mw + self.incidence.T @ shift_mw) - shift_mw

    def compute_loading(self, bus_shed_mw=0.0):
        return np.max(np.abs(self.compute_flows_mw(bus_shed_mw)) / self.grid.rating_mw)

    def compute_loading_at(self, connected_load_mw, setpoint_mw):
        """Return the highest loading with other loads and outputs than the grid's."""
        injection_mw = self._sum_generators(setpoint_mw) - self.grid.sum_by_bus(connected_load_mw)
        return self.compute_loading(injection_mw - self.injection_mw)

    def compute_sensitivities(self, branch):
        """Return the change of the branch's flow for each MW that is shed at each bus."""
        row = self._solve(self.flow_matrix[branch].toarray()[0])
        row -= np.bincount(self.islands, row * self.slack_shares)[self.islands]
        return row * self.is_energized

    def compute_loss_mw(self):
        base = self.grid.base
        before_mw = base.injection_mw[base.is_main_island].sum()
        return before_mw - self.injection_mw[self.is_main_island].sum()

    def _compute_step_response_hz(self, times_s, shed_mw):
        """Return the frequency drop after a deficit of 1 MW, from the closed-form solution."""
        model, generators = self.grid.frequency, self.grid.generators
        nominal_hz, lag_s = model["nominal_hz"], model["governor_time_constant_s"]
        inertia = 2 * generators["inertia_mw_s"][self.is_running].sum() / nominal_hz
        is_governed = self.is_running & (generators["participation"] > 0)
        governor = generators["capacity_mw"][is_governed].sum() / (model["droop_pu"] * nominal_hz)
        load_mw = self.bus_load_mw[self.is_energized].sum() - shed_mw
        fast = model["governor_fast_fraction"] * governor
        damping = fast + model["load_damping_pu"] * load_mw / nominal_hz
        system = np.array(
            [[-damping / inertia, -1 / inertia], [(governor - fast) / lag_s, -1 / lag_s]]
        )
        poles, modes = np.linalg.eig(system)
        weights = modes[0] * np.linalg.solve(modes, [1 / inertia, 0]) / poles
        return (np.expm1(np.outer(np.maximum(times_s, 0), poles)) @ weights).real

    def compute_nadir_hz(self, bus_shed_mw):
        shed_mw = bus_shed_mw[self.is_main_island].sum()
        drop_hz = self.compute_loss_mw() * self._compute_step_response_hz(NADIR_TIMES_S, shed_mw)
        drop_hz -= shed_mw * self._compute_step_response_hz(NADIR_TIMES_S - SHED_DELAY_S, shed_mw)
        return self.grid.frequency["nominal_hz"] - drop_hz.max()

    def compute_headroom_mw(self, limit_hz):
        """Return the deficit that keeps the nadir at limit_hz, with an instant shed."""
        unit_drop_hz = self._compute_step_response_hz(NADIR_TIMES_S, 0).max()
        return (self.grid.frequency["nominal_hz"] - limit_hz) / unit_drop_hz

    def is_secure(self, bus_shed_mw):
        first_stage_hz = self.grid.frequency["underfrequency_stages_hz"][0]
        return bool(
            self.compute_loading(bus_shed_mw) <= 1 + 1e-9
            and self.compute_nadir_hz(bus_shed_mw) > first_stage_hz
        )
