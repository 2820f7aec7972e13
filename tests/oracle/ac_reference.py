"""AC power flow with reactive limits and a distributed slack, from docs/arming.md alone."""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import spsolve

TOLERANCE_PU = 1e-7
MAX_ITERATION_COUNT = 20


def _get_column(records, name):
    return np.array([record[name] for record in records])


class AcGrid:
    """The AC model of a reference_physics.Grid. A solution is the complex voltage of each bus."""

    def __init__(self, grid):
        self.grid = grid
        self.data = grid.document["ac"]
        self.base_mva = grid.document["base_mva"]
        self.start = np.ones(grid.bus_count, complex)
        self.start, self.intact_mva = self.solve((), np.zeros(grid.bus_count))

    def _make_branch_matrices(self, is_closed):
        """Return, for each end, its selection of the buses and its currents for their voltages."""
        branches, records = self.grid.branches, self.data["branches"]
        ratio = _get_column(records, "tap_ratio")
        impedance = _get_column(records, "resistance_pu") + 1j * branches["reactance_pu"] / ratio
        series = is_closed / impedance
        own = series + 0.5j * is_closed * _get_column(records, "charging_pu")
        tap = ratio * np.exp(1j * branches["phase_shift_rad"])
        identity = sparse.identity(self.grid.bus_count, format="csr")
        near, far = identity[branches["from_bus"]], identity[branches["to_bus"]]

        def get_end_shunts(end):
            shunts = [record.get("end_shunts", {}) for record in records]
            return is_closed * np.array(
                [
                    item.get(f"{end}_conductance_pu", 0) + 1j * item.get(f"{end}_susceptance_pu", 0)
                    for item in shunts
                ]
            )

        near_own, far_own = own / ratio**2 + get_end_shunts("from"), own + get_end_shunts("to")
        return [
            (near, sparse.diags(near_own) @ near - sparse.diags(series / tap.conj()) @ far),
            (far, sparse.diags(far_own) @ far - sparse.diags(series / tap) @ near),
        ]

    def solve(self, contingencies, bus_shed_mw, tripped_units=()):
        """Return the solution and each branch's larger MVA, or None if there is no solution.

        The voltages outside the largest island are NaN.
        """
        grid, buses, units = self.grid, self.data["buses"], self.data["generators"]
        is_closed, is_running = grid.find_statuses(contingencies, tripped_units)
        ends = self._make_branch_matrices(is_closed)
        _, islands = connected_components(ends[0][0][is_closed].T @ ends[1][0][is_closed])
        is_main = islands == np.bincount(islands).argmax()
        is_running = is_running & is_main[grid.generators["bus"]]

        def sum_units(values):
            return np.bincount(grid.generators["bus"], values * is_running, grid.bus_count)

        load_mw, case_mw = (
            grid.sum_by_bus(grid.load_mw) - bus_shed_mw,
            _get_column(buses, "load_mw"),
        )
        scale = np.divide(load_mw, case_mw, out=np.ones(grid.bus_count), where=case_mw != 0)
        shunt_mva = scale * _get_column(buses, "shunt_mw") + 1j * _get_column(buses, "shunt_mvar")
        admittance = sparse.diags(shunt_mva / self.base_mva) + sum(end.T @ y for end, y in ends)
        load_mva = load_mw - shunt_mva.real + 1j * scale * _get_column(buses, "load_mvar")
        injection = (sum_units(grid.setpoint_mw) - load_mva) / self.base_mva
        lower, upper = (
            sum_units(_get_column(units, name)) / self.base_mva for name in ("min_mvar", "max_mvar")
        )
        setpoints = np.zeros(grid.bus_count)
        np.maximum.at(
            setpoints, grid.generators["bus"], _get_column(units, "voltage_pu") * is_running
        )
        is_held, reactive = setpoints > 0, lower
        voltages = np.where(is_held, setpoints * self.start / abs(self.start), self.start)
        voltages[~is_main] = 0
        shares = sum_units(grid.generators["participation"])
        while is_held.any():
            vectors = (injection + 1j * reactive, shares, is_held, voltages)
            solved = _run_newton(admittance[is_main][:, is_main], *(v[is_main] for v in vectors))
            if solved is None:
                break
            voltages[is_main] = solved
            required = (voltages * (admittance @ voltages).conj() - injection).imag
            is_limited = is_held & (abs(required - required.clip(lower, upper)) > TOLERANCE_PU)
            if not is_limited.any():
                flows = [abs((end @ voltages) * (y @ voltages)) for end, y in ends]
                return np.where(is_main, voltages, np.nan), self.base_mva * np.maximum(*flows)
            reactive = np.where(is_limited, required.clip(lower, upper), reactive)
            is_held &= ~is_limited
        return None


def _run_newton(admittance, injection, shares, is_held, voltages):
    count, slack = len(voltages), 0.0
    for _ in range(MAX_ITERATION_COUNT):
        powers = voltages * (admittance @ voltages).conj()
        mismatch = injection + slack * shares - powers
        right_side = np.concatenate([mismatch.real, mismatch.imag[~is_held]])
        if abs(right_side).max() < TOLERANCE_PU:
            return voltages
        terms = sparse.diags(voltages) @ (admittance @ sparse.diags(voltages)).conj()
        by_angle = (1j * (sparse.diags(powers) - terms)).tocsc()[:, 1:]
        by_magnitude = (sparse.diags(powers) + terms).tocsc()[:, ~is_held]
        columns = sparse.hstack([-shares[:, None], by_angle, by_magnitude]).tocsr()
        step = spsolve(sparse.vstack([columns.real, columns[~is_held].imag]).tocsc(), right_side)
        slack += step[0]
        voltages = voltages * np.exp(1j * np.append(0, step[1:count]))
        voltages[~is_held] *= 1 + step[count:]
    return None
