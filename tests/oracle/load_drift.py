"""The simulator's load drift and meter noise, implemented from docs/reference/grids.md alone."""

import numpy as np
from product_tools import compute_table
from reference_physics import Grid, Outage

ZONE_AMPLITUDE = 0.012
FEEDER_AMPLITUDE = 0.008
RELATIVE_NOISE = 0.001
ABSOLUTE_NOISE_MW = 0.001
#: Of `ras-arm --load-history`.
SAMPLE_PERIOD_S = 0.35
#: A feeder reports ten times a second, over a path of up to 80 ms.
MAX_SAMPLE_AGE_S = 0.18


def _compute_rad_per_s(percent_per_s):
    return percent_per_s / 100 / (ZONE_AMPLITUDE + FEEDER_AMPLITUDE)


class DriftingGrid:
    """A grid with random phases of drift. Time 0 is the snapshot."""

    def __init__(self, grid, percent_per_s, seed):
        self.grid = grid
        self.random = np.random.default_rng(seed)
        self.rad_per_s = _compute_rad_per_s(percent_per_s)
        zone_phases = self.random.uniform(0, 2 * np.pi, grid.bus_zones.max() + 1)
        self.zone_phases = zone_phases[grid.bus_zones[grid.feeders["bus"]]]
        self.feeder_phases = self.random.uniform(0, 2 * np.pi, len(grid.load_mw))

    def compute_loads_mw(self, time_s):
        angle_rad = self.rad_per_s * time_s
        drift = ZONE_AMPLITUDE * np.sin(angle_rad + self.zone_phases)
        drift += FEEDER_AMPLITUDE * np.sin(angle_rad + self.feeder_phases)
        return self.grid.load_mw * (1 + drift)

    def _add_noise(self, values_mw):
        width_mw = ABSOLUTE_NOISE_MW + RELATIVE_NOISE * np.abs(values_mw)
        return (values_mw + self.random.uniform(-width_mw, width_mw)).round(5).tolist()

    def _measure_loads_mw(self, time_s):
        ages_s = self.random.uniform(0, MAX_SAMPLE_AGE_S, len(self.grid.load_mw))
        return self._add_noise(self.compute_loads_mw(time_s - ages_s))

    def compute_table(self, history_s):
        """Return the table of a controller that has measured the loads for history_s."""
        times_s = -np.arange(0, history_s, SAMPLE_PERIOD_S)[::-1]
        history = [self._measure_loads_mw(time_s) for time_s in times_s]
        outputs_mw = self._add_noise(self.grid.compute_setpoints_mw(self.compute_loads_mw(0)))
        document = dict(self.grid.document)
        for member, field, values in (
            ("feeders", "load_mw", history[-1]),
            ("generators", "output_mw", outputs_mw),
        ):
            pairs = zip(document[member], values, strict=True)
            document[member] = [item | {field: value} for item, value in pairs]
        return compute_table(document, "--threads", 1, load_history=history)


def compute_drifted_loadings(grid, runs, sets, ages_s):
    """Return the highest loading by run, set and age of the table; NaN where the set is alarmed.

    A run is a DriftingGrid and its table. A base overload has the table's limit.
    """
    loads_mw = [[drifting.compute_loads_mw(age_s) for age_s in ages_s] for drifting, _ in runs]
    setpoints_mw = [list(map(grid.compute_setpoints_mw, run_mw)) for run_mw in loads_mw]
    limits_mw = [
        np.maximum(grid.rating_mw, Grid(grid.document, table=table).rating_mw) for _, table in runs
    ]
    loadings = np.full((len(runs), len(sets), len(ages_s)), np.nan)
    for set_index, case in enumerate(sets):
        outage = Outage(grid, case)
        for run_index, (_, table) in enumerate(runs):
            if not table.is_alarmed(case):
                is_closed = np.ones(len(grid.load_mw))
                is_closed[table.compute_entry(case)] = 0
                states = zip(loads_mw[run_index], setpoints_mw[run_index], strict=True)
                loadings[run_index, set_index] = [
                    outage.compute_loading_at(
                        load_mw * is_closed, setpoint_mw, limits_mw[run_index]
                    )
                    for load_mw, setpoint_mw in states
                ]
    return loadings
