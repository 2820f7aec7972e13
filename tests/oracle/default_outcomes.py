"""The physical outcome of what the local default opens."""

import json
import tempfile
from dataclasses import dataclass
from functools import cache
from itertools import combinations

import numpy as np
from default_rule import compute_default_entry
from product_tools import compute_table
from reference_physics import Outage


@dataclass
class Outcomes:
    """Each array has one value for each case."""

    min_frequency_hz: np.ndarray
    max_frequency_hz: np.ndarray


def list_powers_kw(grid):
    """Return what each contingency's element carries on the intact grid."""
    flows_mw = grid.base.compute_flows_mw()
    return [
        round(1000 * (flows_mw if item["kind"] == "line" else grid.setpoint_mw)[item["element"]])
        or 1
        for item in grid.contingencies
    ]


def list_supplies(grid):
    """Return the contingencies that lose supply, the largest first."""
    powers_kw = list_powers_kw(grid)
    supplies = [index for index, item in enumerate(grid.contingencies) if item["kind"] != "line"]
    return sorted(supplies, key=lambda index: -powers_kw[index])


def compute_entries(grid, default, cases):
    powers_kw = list_powers_kw(grid)
    feeder_kw = np.rint(1000 * grid.load_mw.astype(np.float32).astype(float)).tolist()
    return [
        compute_default_entry(default, [(index, powers_kw[index]) for index in case], feeder_kw)
        for case in cases
    ]


def compute_product_entries(document, load_scale, cases, degraded=None):
    """Return what the substations open. With no list of degraded substations, all are."""
    with tempfile.NamedTemporaryFile("w") as file:
        json.dump(degraded, file)
        file.flush()
        options = ["--default"] if degraded is None else ["--degraded", file.name]
        table = compute_table(document, *options, "--load-scale", load_scale, sets=cases)
    return table.document["entries"]


def simulate_frequency(grid, cases, entries):
    # The frequency does not depend on the lines, so most cases share their outage.
    make_outage = cache(lambda supplies: Outage(grid, supplies))
    extremes_hz = []
    for case, entry in zip(cases, entries, strict=True):
        outage = make_outage(tuple(i for i in case if grid.contingencies[i]["kind"] != "line"))
        shed_mw = grid.load_mw[entry].sum()
        extremes_hz.append(outage.compute_extremes_hz(outage.compute_loss_mw(), shed_mw))
    return Outcomes(*np.transpose(extremes_hz))


def compute_loadings(grid, cases, entries):
    return np.array(
        [
            Outage(grid, case).compute_loading(grid.compute_bus_shed_mw(entry))
            for case, entry in zip(cases, entries, strict=True)
        ]
    )


def list_worst_sets(grid, default, candidate_count):
    """Return every single, and the pairs and triples that can raise the frequency most.

    Quotas in one substation add up until it has no load left. So the candidates are the largest
    reliefs, and also the sets that a greedy search finds to have the largest union. The largest
    supplies are candidates too: they use up the headroom and remove inertia.
    """
    singles = [(index,) for index in range(len(grid.contingencies))]
    is_shed = np.zeros((len(singles), len(grid.load_mw)), dtype=bool)
    for row, entry in zip(is_shed, compute_entries(grid, default, singles), strict=True):
        row[entry] = True
    reliefs_kw = [item["relief_kw"] for item in default["contingencies"]]
    candidates = {
        *np.argsort(reliefs_kw)[-candidate_count:].tolist(),
        *list_supplies(grid)[:candidate_count],
    }
    cases = {case for size in (2, 3) for case in combinations(sorted(candidates), size)}
    for first in np.argsort(is_shed @ grid.load_mw - grid.losses_mw)[-5 * candidate_count :]:
        case = [int(first)]
        while len(case) < 3:
            gains_mw = is_shed @ (grid.load_mw * ~is_shed[case].any(axis=0)) - grid.losses_mw
            gains_mw[case] = -np.inf
            case.append(int(gains_mw.argmax()))
            cases.add(tuple(sorted(case, key=reliefs_kw.__getitem__)))
    return singles + sorted(cases)
