"""Judges a table against the reference rule, physics and linear program."""

import random
from dataclasses import dataclass
from functools import cache
from itertools import combinations

import numpy as np
from load_drift import compute_max_zone_change
from minimum_shed import compute_minimum_shed_mw
from reference_physics import Outage

NEIGHBOUR_COUNT = 8
#: What a zone's load can change by within a table's life, at the simulator's default drift.
ZONE_DRIFT = compute_max_zone_change(percent_per_s=0.2, duration_s=10)


def list_singles(grid):
    return [(index,) for index in range(len(grid.contingencies))]


def draw_random_sets(grid, size, count, seed):
    generator = random.Random(seed)
    return [tuple(generator.sample(range(len(grid.contingencies)), size)) for _ in range(count)]


def draw_close_sets(grid, count, seed):
    """Return up to count distinct sets, half pairs and half triples, that load the same branches.

    Closeness is the cosine between two contingencies' changes of loading.
    """
    base_mw = grid.base.compute_flows_mw()
    changes = np.array([Outage(grid, single).compute_flows_mw() for single in list_singles(grid)])
    changes = np.abs(changes - base_mw) / grid.rating_mw
    changes /= np.linalg.norm(changes, axis=1, keepdims=True)
    closeness = changes @ changes.T
    np.fill_diagonal(closeness, -1)
    neighbours = np.argsort(-closeness, axis=1)[:, : min(NEIGHBOUR_COUNT, len(changes) - 1)]
    generator = random.Random(seed)
    sets = []
    for size in (2, 3):
        candidates = {
            tuple(sorted((first, *others)))
            for first, nearest in enumerate(neighbours.tolist())
            for others in combinations(nearest, size - 1)
        }
        sets += generator.sample(sorted(candidates), min(count // 2, len(candidates)))
    return sets


def count_rule_disagreements(table, sets):
    """The table must have been computed with these sets."""
    entries = table.document["entries"]
    return sum(
        table.compute_entry(case).tolist() != entry
        for case, entry in zip(sets, entries, strict=True)
    )


@dataclass
class Verdict:
    contingencies: tuple
    shed_mw: float
    is_secure: bool
    is_secure_without_shed: bool
    is_alarmed: bool
    splits_grid: bool
    #: Whether any shed could secure the case; only computed if it is alarmed.
    is_securable: bool = True
    #: The linear program's MW with no allowance for drift.
    bare_minimum_mw: float | None = None
    #: The largest bare minimum over the subsets, which a rule that undoes no trip must shed.
    monotone_bound_mw: float | None = None
    #: The MW with ZONE_DRIFT allowed for, without and with the entries of the subsets forced.
    drift_minimum_mw: float | None = None
    monotone_minimum_mw: float | None = None


@cache
def _compute_bare_minimum_mw(grid, costs, contingencies):
    limit_hz = grid.frequency["security_limit_hz"]
    return compute_minimum_shed_mw(Outage(grid, contingencies), costs, limit_hz)


def _add_minima(verdict, outage, table):
    grid, members = outage.grid, tuple(sorted(verdict.contingencies))
    costs = tuple(table.details["zone_costs"])
    verdict.bare_minimum_mw = _compute_bare_minimum_mw(grid, costs, members)
    verdict.monotone_bound_mw = max(
        _compute_bare_minimum_mw(grid, costs, subset) or 0
        for size in range(1, len(members) + 1)
        for subset in combinations(members, size)
    )
    problem = (outage, costs, grid.frequency["security_limit_hz"], ZONE_DRIFT)
    verdict.drift_minimum_mw = verdict.monotone_minimum_mw = compute_minimum_shed_mw(*problem)
    if len(members) > 1:
        subsets = combinations(members, len(members) - 1)
        forced = np.unique(np.concatenate([table.compute_entry(subset) for subset in subsets]))
        verdict.monotone_minimum_mw = compute_minimum_shed_mw(*problem, forced)


def judge_case(grid, table, contingencies, computes_minimum=True):
    outage = Outage(grid, contingencies)
    entry = table.compute_entry(contingencies)
    assert grid.is_sheddable[entry].all(), f"{contingencies} arms a protected or exporting feeder"
    bus_shed_mw = grid.compute_bus_shed_mw(entry)
    verdict = Verdict(
        contingencies,
        bus_shed_mw.sum(),
        outage.is_secure(bus_shed_mw),
        outage.is_secure(np.zeros(grid.bus_count)),
        table.is_alarmed(contingencies),
        not outage.is_main_island.all(),
    )
    if verdict.is_alarmed:
        first_stage_hz = grid.frequency["underfrequency_stages_hz"][0]
        minimum_mw = compute_minimum_shed_mw(outage, table.details["zone_costs"], first_stage_hz)
        verdict.is_securable = minimum_mw is not None
    elif computes_minimum:
        _add_minima(verdict, outage, table)
    return verdict


def list_silent_failures(verdicts):
    return [item.contingencies for item in verdicts if not item.is_secure and not item.is_alarmed]


def find_silent_overloads(grid, table, sets):
    """Return the highest loading of each set that is insecure and not alarmed. Solves no LP."""
    loadings = {}
    for case in (case for case in sets if not table.is_alarmed(case)):
        outage = Outage(grid, case)
        bus_shed_mw = grid.compute_bus_shed_mw(table.compute_entry(case))
        if not outage.is_secure(bus_shed_mw):
            loadings[case] = outage.compute_loading(bus_shed_mw)
    return loadings


def list_needless_alarms(verdicts):
    """An outage that splits the grid deserves its alarm, whatever is shed."""
    alarmed = [item for item in verdicts if item.is_alarmed and not item.splits_grid]
    return [item.contingencies for item in alarmed if item.is_securable]


def compute_ratio_percentiles(verdicts, attribute, numerator="shed_mw"):
    """Return the median and p95 of the shed over a minimum, or None if no case has either.

    A shed for a case whose minimum is 0 counts as an infinite ratio.
    """
    pairs = [(getattr(item, numerator), getattr(item, attribute)) for item in verdicts]
    ratios = [
        shed_mw / minimum_mw if minimum_mw > 0 else np.inf
        for shed_mw, minimum_mw in pairs
        if None not in (shed_mw, minimum_mw) and shed_mw + minimum_mw > 0
    ]
    return tuple(np.percentile(ratios, [50, 95], method="nearest")) if ratios else None
