"""Judges a table against the reference rule, physics and linear program."""

import random
from dataclasses import dataclass
from itertools import combinations

import numpy as np
from minimum_shed import compute_arming_limits_mw, compute_minimum_shed_mw
from reference_physics import Outage

NEIGHBOUR_COUNT = 8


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
    #: The linear program's MW with no margin on the branches.
    bare_minimum_mw: float | None = None
    #: Its MW with the table's margins, without and with the entries of the proper subsets forced.
    minimum_mw: float | None = None
    monotone_minimum_mw: float | None = None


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
    costs = table.details["zone_costs"]
    if verdict.is_alarmed:
        first_stage_hz = grid.frequency["underfrequency_stages_hz"][0]
        verdict.is_securable = (
            compute_minimum_shed_mw(outage, costs, grid.rating_mw, first_stage_hz) is not None
        )
    elif computes_minimum:
        limit_hz = grid.frequency["security_limit_hz"]
        verdict.bare_minimum_mw = compute_minimum_shed_mw(outage, costs, grid.rating_mw, limit_hz)
        margin_percent = table.document["settings"]["branch_margin_percent"]
        limits = (costs, compute_arming_limits_mw(grid, margin_percent), limit_hz)
        verdict.minimum_mw = verdict.monotone_minimum_mw = compute_minimum_shed_mw(outage, *limits)
        if len(contingencies) > 1:
            subsets = combinations(contingencies, len(contingencies) - 1)
            forced = np.unique(np.concatenate([table.compute_entry(subset) for subset in subsets]))
            verdict.monotone_minimum_mw = compute_minimum_shed_mw(outage, *limits, forced)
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


def compute_ratio_percentiles(verdicts, attribute):
    """Return the median and p95 of the shed over a minimum, or None if no case has either.

    A shed for a case whose minimum is 0 counts as an infinite ratio.
    """
    pairs = [(item.shed_mw, getattr(item, attribute)) for item in verdicts]
    ratios = [
        shed_mw / minimum_mw if minimum_mw > 0 else np.inf
        for shed_mw, minimum_mw in pairs
        if minimum_mw is not None and shed_mw + minimum_mw > 0
    ]
    return tuple(np.percentile(ratios, [50, 95], method="nearest")) if ratios else None
