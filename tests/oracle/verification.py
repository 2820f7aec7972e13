"""Judges a table against the reference rule, physics and linear program."""

import random
from itertools import chain, combinations

import numpy as np
from branch_margins import list_violations
from minimum_shed import MIN_RELIEF, compute_minimum_shed_mw
from reference_physics import Outage

NEIGHBOUR_COUNT = 8
#: A table keeps the rest of the safe surplus for the drift of loads and of the frequency.
UNION_BOUND_SHARE = 0.9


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


def find_silent_overloads(grid, table, sets):
    """Return the highest loading of each set that is insecure and not alarmed."""
    loadings = {}
    for case in sets:
        entry = table.compute_entry(case)
        assert grid.is_sheddable[entry].all(), f"{case} arms a protected or exporting feeder"
        if not table.is_alarmed(case):
            outage, bus_shed_mw = Outage(grid, case), grid.compute_bus_shed_mw(entry)
            if not outage.is_secure(bus_shed_mw):
                loadings[case] = outage.compute_loading(bus_shed_mw)
    return loadings


def _exceeds_frequency_in_a_union(grid, table, index, bus_shed_mw):
    """Whether the shed and the entries of up to two other singles take the frequency too high.

    The others are those that add the most surplus, or lines that split load off the grid. The
    entry of an alarmed single does not count, since it could give way.
    """
    sheds_mw = {
        other: grid.compute_bus_shed_mw(table.compute_entry([other]))
        * (not table.is_alarmed([other]))
        for (other,) in list_singles(grid)
    } | {index: bus_shed_mw}

    def compute_union_mw(members):
        return np.max([sheds_mw[member] for member in members], axis=0)

    def exceeds_limit(members):
        outage = Outage(grid, members)
        surplus_mw = (
            compute_union_mw(members)[outage.is_main_island].sum() - outage.compute_loss_mw()
        )
        if surplus_mw > UNION_BOUND_SHARE * outage.compute_max_surplus_mw():
            return True
        other = max(
            sheds_mw.keys() - members,
            key=lambda item: compute_union_mw({*members, item}).sum() - grid.losses_mw[item],
        )
        return len(members) < 3 and exceeds_limit({*members, other})

    pairs = (case for case in table.alarmed_cases if len(case) == 2)
    own_pairs = ({index, other} for other in sheds_mw)
    cuts = (pair for pair in chain(pairs, own_pairs) if Outage(grid, pair).splits_grid)
    return any(exceeds_limit({index, *members}) for members in chain([()], cuts))


def classify_alarmed_singles(grid, table):
    """Return the alarmed singles that a shed within 80% of the bounds secures, in two lists.

    Those of the second would take a pair or triple over the frequency limit.
    """
    needless, trimmed = [], []
    for case in filter(table.is_alarmed, list_singles(grid)):
        outage = Outage(grid, case)
        if outage.splits_grid:
            continue
        shed_mw = compute_minimum_shed_mw(outage, table.details["zone_costs"], bound_share=0.8)
        if shed_mw is not None:
            is_trimmed = _exceeds_frequency_in_a_union(grid, table, *case, shed_mw)
            (trimmed if is_trimmed else needless).extend(case)
    return needless, trimmed


def compute_shed_ratio(grid, table, sets):
    """Return the total shed of the sets that are not alarmed, over that of the linear program.

    The program keeps the same margins and bounds, and the entries of a set's subsets. It is allowed
    the largest feeder of each entry in addition.
    """
    shed_mw = minimum_mw = 0.0
    for case in (case for case in sets if not table.is_alarmed(case)):
        loads_mw = grid.load_mw[table.compute_entry(case)]
        if len(loads_mw) == 0:
            continue
        subsets = combinations(case, len(case) - 1)
        forced = np.unique(np.concatenate([table.compute_entry(subset) for subset in subsets]))
        optimum_mw = compute_minimum_shed_mw(
            Outage(grid, case), table.details["zone_costs"], forced_feeders=forced
        )
        if optimum_mw is not None:
            shed_mw += loads_mw.sum() - loads_mw.max()
            minimum_mw += optimum_mw.sum()
    return shed_mw / max(minimum_mw, 1e-9)


def _select_useless_feeders(outage, feeders, shed_feeders):
    reliefs = np.zeros(outage.grid.bus_count)
    for branch, direction, _ in list_violations(
        outage, outage.grid.compute_bus_shed_mw(shed_feeders), gap=0.03
    ):
        reliefs = np.maximum(reliefs, -direction * outage.compute_sensitivities(branch))
    return feeders[reliefs[outage.grid.feeders["bus"][feeders]] < MIN_RELIEF - 1e-4]


def list_useless_feeders(grid, table):
    """Return (line, feeder) for each feeder that relieves no branch near its limit by 5%.

    The branch may be there before the shed, or after the rest of it.
    """
    useless = []
    for index, contingency in enumerate(grid.contingencies):
        entry = table.compute_entry([index])
        if contingency["kind"] == "line" and len(entry) > 0:
            outage = Outage(grid, [index])
            for feeder in _select_useless_feeders(outage, entry, entry[:0]):
                is_feeder = entry == feeder
                if _select_useless_feeders(outage, entry[is_feeder], entry[~is_feeder]).size:
                    useless.append((index, feeder))
    return useless
