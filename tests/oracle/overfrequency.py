"""Searches a table for the sets whose entries raise the frequency most."""

import heapq
from functools import cache
from itertools import combinations_with_replacement

import numpy as np
from reference_physics import Outage

#: Of the best pairs, which are each tried with every third member in each round.
SEED_COUNT = 100
ROUND_COUNT = 3
SIMULATION_COUNT = 60


def compute_peak_hz(grid, table, contingencies):
    """A repeated loss of supply is a further deficit, as the dispatch absorbs its return."""
    outage = Outage(grid, contingencies)
    shed_mw = grid.compute_bus_shed_mw(table.compute_entry(contingencies))[outage.is_main_island]
    repeated_mw = (
        grid.losses_mw[list(contingencies)].sum() - grid.losses_mw[list(set(contingencies))].sum()
    )
    return outage.compute_extremes_hz(outage.compute_loss_mw() + repeated_mw, shed_mw.sum())[1]


def find_highest_peaks(grid, table):
    """Return (Hz, set) for singles, pairs and triples, repeats included.

    Sets are ranked by their surplus over the inertia that remains. That covers every single, every
    pair and every triple with a term. A beam search then exchanges members of the best triples.
    An alarmed pair can split load off the grid, so each is also simulated with the largest single.
    """
    inertias = grid.generators["inertia_mw_s"] * grid.generators["is_in_service"]
    shares = grid.select_lost_values(inertias / inertias.sum())

    @cache
    def compute_score(case):
        surplus_mw = (
            grid.load_mw[table.compute_entry(case)].sum() - grid.losses_mw[list(case)].sum()
        )
        return surplus_mw / max(0.01, 1 - shares[list(set(case))].sum())

    ids = range(len(grid.contingencies))
    singles, pairs = (list(combinations_with_replacement(ids, size)) for size in (1, 2))
    triples = {case for case in table.terms if len(case) == 3}
    seeds = heapq.nlargest(SEED_COUNT, pairs, compute_score)
    for _ in range(ROUND_COUNT):
        triples |= {tuple(sorted((*pair, third))) for pair in seeds for third in ids}
        best = heapq.nlargest(SEED_COUNT // 3, triples, compute_score)
        seeds = {tuple(np.delete(case, index).tolist()) for case in best for index in range(3)}
    finalists = [
        heapq.nlargest(SIMULATION_COUNT, cases, compute_score)
        for cases in (singles, pairs, triples)
    ]
    finalists[2] += [(*case, *finalists[0][0]) for case in table.alarmed_cases if len(case) == 2]
    return [
        max((compute_peak_hz(grid, table, case), case) for case in cases) for cases in finalists
    ]
